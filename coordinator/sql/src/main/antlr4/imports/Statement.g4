// Every statement other than a query.
parser grammar Statement;

standaloneStatement: (writeStatement | readStatement | sessionStatement | unsupportedStatement ~';'*) ';'* EOF;

standaloneIndex: indexDefinition EOF;

writeStatement
  : insertStatement | updateStatement | deleteStatement | catalogStatement | createTableStatement
  | createViewStatement | alterTableStatement | accountStatement | clusterStatement | jobStatement
  | indexStatement | routineLoadStatement | cancelAlterStatement | settingStatement
  ;

readStatement: explainStatement | describeStatement | showStatement | showTransactionsStatement | checkTableStatement;

// The first words of statements that Doris or MySQL has, so that the error can name them.
unsupportedStatement
  : 'ANALYZE' | 'BACKUP' | 'CALL' | 'COPY' | 'DEALLOCATE' | 'EXECUTE' | 'EXPORT' | 'FLUSH' | 'HELP' | 'INSTALL'
  | 'LOAD' | 'MERGE' | 'PAUSE' | 'PREPARE' | 'REFRESH' | 'RENAME' | 'REPLACE' | 'RESTORE' | 'RESUME'
  | 'SAVEPOINT' | 'STOP' | 'SWITCH' | 'UNINSTALL' | 'UNSET' | 'INSERT' 'IGNORE' | 'WARM' 'UP'
  | 'SET' 'PROPERTY' | 'SHOW' 'ALL'? 'CREATE' 'ROUTINE' 'LOAD'
  | 'ADMIN' ('CANCEL' | 'CLEAN' | 'COMPACT' | 'COPY' | 'DIAGNOSE' | 'REBALANCE' | 'CHECK' 'TABLET')
  | 'ADMIN' 'SET' ('REPLICA' | 'TABLE' | 'PARTITION')
  | ('CREATE' | 'DROP' | 'ALTER')
    ('ALIAS' | 'AGGREGATE' | 'CATALOG' | 'EXTERNAL' | 'FUNCTION' | 'GLOBAL' | 'PROCEDURE' | 'TEMPORARY' | 'TRIGGER')
  | ('CREATE' | 'DROP' | 'ALTER' | 'CANCEL' | 'CLEAN' | 'ADMIN'? 'SHOW' 'CREATE'?) unsupportedObject
  ;

unsupportedObject
  : 'ANALYZE' | 'BACKUP' | 'BROKER' | 'DELETE' | 'ENCRYPTKEY' | 'ENCRYPTKEYS' | 'EXPORT' | 'FILE' | 'FUNCTIONS' | 'JOB'
  | 'PROC' | 'PROPERTY' | 'REPOSITORY' | 'REPOSITORIES' | 'RESOURCE' | 'RESOURCES' | 'RESTORE' | 'SNAPSHOT'
  | 'SQL_BLOCK_RULE' | 'TRASH' | 'LOAD' | 'MATERIALIZED' ('VIEW' | 'VIEWS') | 'SYNC' 'JOB'
  | ('ROW' | 'STORAGE') 'POLICY' | 'STORAGE' ('VAULT' | 'VAULTS') | 'WORKLOAD' ('GROUP' | 'GROUPS' | 'POLICY')
  | ('TABLE' | 'COLUMN' | 'QUERY')? 'STATS' | 'BACKEND' 'CONFIG' | 'DATA' 'SKEW'
  | 'ALTER' 'TABLE' ('ROLLUP' | 'MATERIALIZED' 'VIEW')
  ;

// Sessions

sessionStatement
  : 'USE' qualifiedName                                                          #useDatabase
  | 'SET' variableScope? 'TRANSACTION' transactionMode (',' transactionMode)*    #setTransaction
  | 'SET' variableAssignment (',' variableAssignment)*                           #setVariables
  | ('BEGIN' 'WORK'? | 'START' 'TRANSACTION' transactionMode?)
    ('WITH' 'LABEL' label=nameOrString)?                                         #beginTransaction
  | ('COMMIT' | rollback='ROLLBACK') 'WORK'?                                     #endTransaction
  | ('LOCK' 'TABLES' tableLock (',' tableLock)* | 'UNLOCK' 'TABLES')             #lockTables
  | 'SYNC'                                                                       #noOperation
  | 'KILL' ('CONNECTION' | queryOnly='QUERY')? INTEGER_LITERAL                   #kill
  ;

variableAssignment
  : ('NAMES' | 'CHARSET' | 'CHARACTER' 'SET') (name=nameOrString | 'DEFAULT' | 'BINARY')
    ('COLLATE' collation=nameOrString)?                                          #assignCharacterSet
  | '@' identifier ('=' | ':=') expression                                       #assignUserVariable
  | (variableScope? identifier | SYSTEM_VARIABLE) ('=' | ':=')
    (expression | keyword=('DEFAULT' | 'ON' | 'BINARY'))                         #assignSystemVariable
  ;

tableLock: qualifiedName ('READ' local='LOCAL'? | write='WRITE');

variableScope: global='GLOBAL' | 'SESSION' | 'LOCAL';

transactionMode
  : 'ISOLATION' 'LEVEL' isolationLevel
  | 'READ' (readOnly='ONLY' | 'WRITE')
  ;

isolationLevel: 'READ' ('COMMITTED' | 'UNCOMMITTED') | 'REPEATABLE' 'READ' | 'SERIALIZABLE';

// Data

explainStatement: ('EXPLAIN' | 'DESC' | 'DESCRIBE') (analyze='ANALYZE' | 'VERBOSE')? query;

insertStatement
  : 'INSERT' ('INTO' | overwrite='OVERWRITE' 'TABLE') qualifiedName
    (temporary='TEMPORARY'? partitionSelection | 'PARTITION' '(' detected='*' ')')?
    ('WITH' 'LABEL' label=nameOrString)? columns=identifierList?
    (('VALUES' | 'VALUE') insertRow (',' insertRow)* | query)
  ;

insertRow locals [java.util.List<io.yardmaster.sql.tree.SqlExpression> values]
  : '(' insertValue (',' insertValue)* ')'
  ;

// A literal is also an expression; the first two alternatives save eight tree nodes for each value.
insertValue: '-'? number=(INTEGER_LITERAL | DECIMAL_LITERAL) | STRING_LITERAL | expression | 'DEFAULT';

updateStatement
  : 'UPDATE' qualifiedName ('AS'? alias=identifier)? 'SET' columnAssignment (',' columnAssignment)*
    ('FROM' joinedRelation (',' joinedRelation)*)? ('WHERE' where=expression)?
  ;

columnAssignment: qualifiedName '=' expression;

deleteStatement
  : 'DELETE' 'FROM' qualifiedName partitionSelection? ('AS'? alias=identifier)?
    ('USING' joinedRelation (',' joinedRelation)*)? ('WHERE' where=expression)?
  ;

partitionSelection: ('PARTITION' | 'PARTITIONS') (identifierList | identifier);

// Databases, tables and views

catalogStatement
  : 'CREATE' ('DATABASE' | 'SCHEMA') ifNotExists? qualifiedName propertiesClause?  #createDatabase
  | 'DROP' ('DATABASE' | 'SCHEMA') ifExists? qualifiedName force='FORCE'?        #dropDatabase
  | 'ALTER' ('DATABASE' | 'SCHEMA') qualifiedName 'RENAME' 'TO'? identifier      #renameDatabase
  | 'DROP' ('TABLE' | view='VIEW') ifExists? qualifiedName force='FORCE'?        #dropTable
  | 'TRUNCATE' 'TABLE'? qualifiedName partitionSelection? force='FORCE'?         #truncateTable
  | 'RECOVER' 'DATABASE' qualifiedName recoveryOptions                           #recoverDatabase
  | 'RECOVER' 'TABLE' qualifiedName recoveryOptions                              #recoverTable
  | 'RECOVER' 'PARTITION' identifier recoveryOptions 'FROM' qualifiedName        #recoverPartition
  | 'CLEAN' 'LABEL' label=nameOrString? databaseClause force='FORCE'?            #cleanLabel
  | 'DROP' 'CATALOG' 'RECYCLE' 'BIN' 'WHERE' nameOrString '=' id=INTEGER_LITERAL  #purgeRecycleBin
  ;

recoveryOptions: id=INTEGER_LITERAL? ('AS' newName=identifier)?;

createTableStatement
  : 'CREATE' 'TABLE' ifNotExists? name=qualifiedName ('LIKE' template=qualifiedName | tableDefinition ('AS' query)?)
  ;

createViewStatement
  : ('CREATE' ('OR' replace='REPLACE')? | alter='ALTER') 'VIEW' ifNotExists? qualifiedName
    ('(' viewColumn (',' viewColumn)* ')')? commentClause? 'AS' query
  ;

ifExists: 'IF' 'EXISTS';

ifNotExists: 'IF' 'NOT' 'EXISTS';

viewColumn: identifier commentClause?;

tableDefinition
  : ('(' tableElement (',' tableElement)* ','? ')')?
    ('ENGINE' '='? engine=identifier)?
    keyClause? commentClause? partitionClause? distributionClause? propertiesClause?
  ;

tableElement: indexDefinition | keyConstraint | columnDefinition;

indexDefinition: 'INDEX' ifNotExists? name=identifier indexOptions;

indexOptions: identifierList ('USING' kind=identifier)? propertiesClause? commentClause?;

// MySQL's form. It is parsed so that the error can name the clause to use instead.
keyConstraint: ('PRIMARY' | 'UNIQUE') 'KEY' identifier? identifierList;

columnDefinition
  : identifier columnType key='KEY'?
    aggregation=('SUM' | 'MIN' | 'MAX' | 'REPLACE' | 'REPLACE_IF_NOT_NULL' | 'HLL_UNION' | 'BITMAP_UNION')?
    columnAttribute*
  ;

columnType
  : name=('ARRAY' | 'MAP' | 'STRUCT') '<' ~('>' | '>>')* ('>' | '>>')+
  | identifier 'PRECISION'? ('(' (INTEGER_LITERAL (',' INTEGER_LITERAL)? | '*') ')')? unsigned='UNSIGNED'?
  ;

columnAttribute
  : not='NOT'? 'NULL'                                                            #nullabilityAttribute
  | 'DEFAULT' (constantValue | currentTime)                                      #defaultAttribute
  | commentClause                                                                #commentAttribute
  | ( 'AUTO_INCREMENT' ('(' INTEGER_LITERAL ')')? | 'ON' 'UPDATE' currentTime | 'PRIMARY' 'KEY'
    | ('GENERATED' 'ALWAYS')? 'AS' '(' expression ')')                           #unsupportedAttribute
  ;

constantValue
  : sign=('-' | '+')? number=(INTEGER_LITERAL | DECIMAL_LITERAL | DOUBLE_LITERAL)
  | STRING_LITERAL
  | keyword=('NULL' | 'TRUE' | 'FALSE')
  ;

currentTime: name=('CURRENT_TIMESTAMP' | 'CURRENT_DATE') ('(' INTEGER_LITERAL? ')')?;

keyClause: model=('DUPLICATE' | 'UNIQUE' | 'AGGREGATE') 'KEY' identifierList;

commentClause: 'COMMENT' '='? STRING_LITERAL;

partitionClause
  : auto='AUTO'? 'PARTITION' 'BY' kind=('RANGE' | 'LIST')
    ('(' 'DATE_TRUNC' '(' truncated=identifier ',' unit=STRING_LITERAL ')' ')' | identifierList)
    ('(' (partitionElement (',' partitionElement)*)? ')')?
  ;

partitionElement: partitionDefinition | partitionSeries;

partitionDefinition
  : 'PARTITION' ifNotExists? identifier 'VALUES'
    ( 'LESS' 'THAN' (upper=partitionKey | 'MAXVALUE')
    | '[' lower=partitionKey ',' upper=partitionKey ')'
    | in='IN' '(' (listedKeys+=partitionKey (',' listedKeys+=partitionKey)* | partitionValue (',' partitionValue)*) ')'
    )
    propertyList?
  ;

partitionSeries
  : 'FROM' lower=partitionKey 'TO' upper=partitionKey 'INTERVAL' INTEGER_LITERAL
    unit=('YEAR' | 'MONTH' | 'WEEK' | 'DAY' | 'HOUR')?
  ;

partitionKey: '(' partitionValue (',' partitionValue)* ')';

partitionValue: constantValue | 'MAXVALUE';

distributionClause: 'DISTRIBUTED' 'BY' ('HASH' identifierList | 'RANDOM') ('BUCKETS' (INTEGER_LITERAL | auto='AUTO'))?;

propertiesClause: 'PROPERTIES' propertyList;

propertyList: '(' (property (',' property)*)? ')';

property: key=STRING_LITERAL '=' constantValue;

alterTableStatement
  : 'ALTER' 'TABLE' qualifiedName
    (definitionChange (',' definitionChange)* propertiesClause? | tableChange (',' tableChange)*)
  | 'CREATE' 'INDEX' ifNotExists? index=identifier 'ON' qualifiedName indexOptions
  | 'DROP' 'INDEX' ifExists? index=identifier 'ON' qualifiedName
  ;

cancelAlterStatement
  : 'CANCEL' 'ALTER' 'TABLE' 'COLUMN' 'FROM' qualifiedName
    ('(' ids+=INTEGER_LITERAL (',' ids+=INTEGER_LITERAL)* ')')?
  ;

indexStatement
  : 'BUILD' 'INDEX' identifier 'ON' qualifiedName partitionSelection?
  | cancel='CANCEL' 'BUILD' 'INDEX' 'ON' qualifiedName ('(' ids+=INTEGER_LITERAL (',' ids+=INTEGER_LITERAL)* ')')?
  ;

definitionChange
  : 'ADD' 'COLUMN' ( columnDefinition columnPosition?
                   | '(' columnDefinition (',' columnDefinition)* ')')           #addColumns
  | 'DROP' 'COLUMN' identifier                                                   #dropColumn
  | 'ADD' indexDefinition                                                        #addIndex
  | 'DROP' 'INDEX' ifExists? identifier                                          #dropIndex
  | 'RENAME' 'COLUMN' name=identifier 'TO'? newName=identifier                   #renameColumn
  | 'MODIFY' 'COLUMN' identifier commentClause                                   #modifyColumnComment
  | 'MODIFY' 'COLUMN' columnDefinition columnPosition?                           #modifyColumn
  | 'ORDER' 'BY' identifierList                                                  #orderColumns
  | 'MODIFY' 'DISTRIBUTION' distributionClause                                   #modifyDistribution
  | partitionSelection? distributionClause                                       #redistribute
  | 'MODIFY' commentClause                                                       #modifyComment
  | 'SET' propertyList                                                           #setProperties
  ;

columnPosition: 'FIRST' | 'AFTER' after=identifier;

tableChange
  : 'ADD' temporary='TEMPORARY'? (partitionDefinition | 'PARTITIONS' partitionSeries)
    distributionClause? propertiesClause?                                        #addPartitions
  | 'DROP' 'TEMPORARY' 'PARTITION' ifExists? identifier force='FORCE'?           #dropTemporaryPartition
  | 'REPLACE' replaced=partitionSelection 'WITH' 'TEMPORARY' replacements=partitionSelection
    force='FORCE'? propertiesClause?                                             #replacePartitions
  | 'DROP' 'PARTITION' ifExists? identifier force='FORCE'?                       #dropPartition
  | 'MODIFY' 'PARTITION' (identifier | identifierList | '(' '*' ')')
    'SET' propertyList                                                           #modifyPartitions
  | 'RENAME' 'PARTITION' name=identifier 'TO'? newName=identifier                #renamePartition
  | 'RENAME' 'TO'? identifier                                                    #renameTable
  | 'REPLACE' 'WITH' 'TABLE' identifier propertiesClause?                        #replaceTable
  | ('DISABLE' | 'ENABLE') 'KEYS'                                                #toggleIndexes
  ;

// Users, roles and privileges

accountStatement
  : 'CREATE' 'USER' ifNotExists? account passwordClause? ('DEFAULT' 'ROLE' role=nameOrString)?
                                                                                 #createUser
  | 'ALTER' 'USER' account passwordClause                                        #alterUser
  | 'SET' 'PASSWORD' ('FOR' account)? '=' (plainText='PASSWORD' '(' STRING_LITERAL ')' | STRING_LITERAL)
                                                                                 #setPassword
  | 'DROP' 'USER' ifExists? account                                              #dropUser
  | 'CREATE' 'ROLE' ifNotExists? nameOrString                                    #createRole
  | 'DROP' 'ROLE' ifExists? nameOrString                                         #dropRole
  | ('GRANT' | revoke='REVOKE') privilege (',' privilege)* 'ON' privilegeScope ('TO' | 'FROM')
    ('ROLE' role=nameOrString | account)                                         #changePrivileges
  | ('GRANT' | revoke='REVOKE') nameOrString (',' nameOrString)* ('TO' | 'FROM') account
                                                                                 #changeRoles
  ;

account: user=nameOrString ('@' host=nameOrString)?;

passwordClause: 'IDENTIFIED' ('WITH' plugin=nameOrString)? 'BY' hashed='PASSWORD'? STRING_LITERAL;

privilege: 'ALL' 'PRIVILEGES'? | 'SELECT' | identifier;

privilegeScope: scopePart ('.' scopePart)*;

scopePart: '*' | identifier;

// The cluster

clusterStatement
  : 'ALTER' 'SYSTEM' 'ADD' 'BACKEND' stringList propertiesClause?                #addNodes
  | 'ALTER' 'SYSTEM' 'MODIFY' 'BACKEND' stringList 'SET' propertyList            #modifyNodes
  | 'ALTER' 'SYSTEM' 'MODIFY' 'BACKEND' node=STRING_LITERAL 'HOSTNAME' STRING_LITERAL
                                                                                 #changeNodeAddress
  | 'ALTER' 'SYSTEM' 'DRAIN' nodeSelection ('POSTPONE' 'REPAIR' 'FOR' delay=STRING_LITERAL)?
                                                                                 #drainNodes
  | 'CANCEL' 'DRAIN' nodeSelection                                               #cancelDrain
  | 'ALTER' 'SYSTEM' ('DROP' | 'DROPP') 'BACKEND' stringList                     #dropNodes
  | ('ALTER' 'SYSTEM' | cancel='CANCEL') 'DECOMMISSION' nodeSelection            #decommissionNodes
  | 'ALTER' 'SYSTEM' ('ADD' | drop='DROP') ('FOLLOWER' | observer='OBSERVER') STRING_LITERAL
                                                                                 #changeCoordinators
  | 'ALTER' 'SYSTEM' 'TRANSFER' 'MASTER' ('TO' STRING_LITERAL)?                  #transferMaster
  | 'ALTER' 'SYSTEM' 'SET' 'FEATURE' 'LEVEL' INTEGER_LITERAL                     #setFeatureLevel
  | 'ALTER' 'SYSTEM' 'FINALIZE' 'CUTOVER'                                        #finalizeCutOver
  | 'ADMIN' 'REPAIR' 'TABLE' qualifiedName                                       #repairTable
  | 'ADMIN' 'DISCARD' 'LOST' 'ROWS' 'OF' 'TRANSACTION' INTEGER_LITERAL           #discardLostRows
  ;

settingStatement
  : 'ADMIN' 'SET' ('FRONTEND' | 'ALL' 'FRONTENDS') 'CONFIG' propertyList 'ALL'?  #setSettings
  | 'ADMIN' 'RESET' 'FRONTEND' 'CONFIG' ('(' stringList ')' | 'ALL')             #resetSettings
  | 'UNSET' 'GLOBAL' 'VARIABLE' (identifier | 'ALL')                             #resetGlobalVariables
  ;

nodeSelection: kind=('BACKEND' | 'RACK' | 'ZONE') stringList;

// The second alternative takes the forms of Doris's scheduled jobs, so that the error can name this one.
jobStatement: (pause='PAUSE' | 'RESUME' | cancel='CANCEL') 'JOB' (id=INTEGER_LITERAL | ~';'*);

checkTableStatement: 'ADMIN' 'CHECK' 'TABLE' qualifiedName partitionSelection?;

stringList: STRING_LITERAL (',' STRING_LITERAL)*;

// SHOW

describeStatement: ('DESC' | 'DESCRIBE' | 'EXPLAIN') qualifiedName;

showStatement
  : 'ADMIN'? 'SHOW' full='FULL'? (catalogListing | clusterListing | serverListing | incidentListing | routineLoadListing)
    ('LIKE' pattern=STRING_LITERAL | 'WHERE' where=expression)? orderBy? limit?
  ;

catalogListing
  : ('DATABASES' | 'SCHEMAS')                                                    #showDatabases
  | ('TABLES' | views='VIEWS') databaseClause?                                   #showTables
  | 'TABLE' 'STATUS' databaseClause?                                             #showTableStatus
  | ('COLUMNS' | 'FIELDS') ('FROM' | 'IN') qualifiedName databaseClause?         #showColumns
  | ('INDEX' | 'INDEXES' | 'KEYS') ('FROM' | 'IN') qualifiedName databaseClause? #showIndexes
  | 'CREATE' ('TABLE' | 'VIEW') qualifiedName                                    #showCreateTable
  | 'CREATE' ('DATABASE' | 'SCHEMA') ifNotExists? qualifiedName                  #showCreateDatabase
  | 'ALTER' 'TABLE' 'COLUMN' databaseClause?                                     #showSchemaChanges
  | 'BUILD' 'INDEX' databaseClause?                                              #showIndexBuilds
  | 'DYNAMIC' 'PARTITION' 'TABLES' databaseClause?                               #showDynamicTables
  | 'CATALOG' 'RECYCLE' 'BIN'                                                    #showRecycleBin
  ;

clusterListing
  : 'BACKENDS'                                                                   #showNodes
  | 'FRONTENDS'                                                                  #showCoordinators
  | 'FRONTEND' 'CONFIG'                                                          #showSettings
  | 'STOP' 'SAFETY' 'FOR' nodeSelection                                          #showStopSafety
  | 'JOBS'                                                                       #showJobs
  | temporary='TEMPORARY'? 'PARTITIONS' 'FROM' qualifiedName                     #showPartitions
  | ('TABLETS' | 'REPLICA' 'STATUS') 'FROM' qualifiedName partitionSelection?    #showReplicas
  | 'TABLET' INTEGER_LITERAL                                                     #showTablet
  | 'REPLICA' 'DISTRIBUTION' 'FROM' qualifiedName partitionSelection?            #showReplicaDistribution
  | 'DATA' ('FROM' qualifiedName)?                                               #showData
  ;

incidentListing: 'STREAM' 'LOAD' databaseClause? | 'QUERY' profile='PROFILE' path=STRING_LITERAL?;

showTransactionsStatement: 'SHOW' ('TRANSACTION' | 'TRANSACTIONS') databaseClause? ('WHERE' expression)?;

serverListing
  : variableScope? 'VARIABLES'                                                   #showVariables
  | 'PROCESSLIST'                                                                #showProcessList
  | all='ALL'? 'GRANTS' ('FOR' (account | 'CURRENT_USER' ('(' ')')?))?           #showGrants
  | 'ROLES'                                                                      #showRoles
  | (variableScope | 'STORAGE' | 'CHARACTER' | routine=('PROCEDURE' | 'FUNCTION'))?
    subject=( 'STATUS' | 'ENGINES' | 'CHARSET' | 'SET' | 'COLLATION' | 'WARNINGS' | 'ERRORS' | 'PLUGINS'
            | 'PRIVILEGES' | 'TRIGGERS' | 'EVENTS' | 'CATALOGS') databaseClause? #showConstants
  ;

databaseClause: ('FROM' | 'IN') qualifiedName;

nameOrString: identifier | STRING_LITERAL;

// Routine Load

routineLoadStatement
  : 'CREATE' 'ROUTINE' 'LOAD' name=qualifiedName ('ON' table=identifier)?
    ('WITH' mergeType=('APPEND' | 'DELETE' | 'MERGE'))? (loadClause (','? loadClause)*)?
    propertiesClause? loadSource commentClause?                                  #createRoutineLoad
  | 'ALTER' 'ROUTINE' 'LOAD' 'FOR' name=qualifiedName propertiesClause? loadSource?  #alterRoutineLoad
  | ('PAUSE' | 'RESUME' | 'STOP') 'ROUTINE' 'LOAD' 'FOR' name=qualifiedName      #controlRoutineLoad
  | ('PAUSE' | 'RESUME') 'ALL' 'ROUTINE' 'LOAD'                                  #controlRoutineLoad
  ;

loadClause
  : 'COLUMNS' 'TERMINATED' 'BY' separator=STRING_LITERAL
  | 'COLUMNS' '(' loadColumn (',' loadColumn)* ')'
  | preceding='PRECEDING' 'FILTER' expression
  | 'WHERE' where=expression
  | temporary='TEMPORARY'? partitionSelection
  | 'DELETE' 'ON' delete=expression
  | 'ORDER' 'BY' sequence=identifier
  ;

loadColumn: identifier ('=' expression)?;

loadSource: 'FROM' identifier propertyList;

routineLoadListing
  : all='ALL'? 'ROUTINE' 'LOAD' (task='TASK' | errors='ERRORS')?
    ('FOR' name=qualifiedName | ('FROM' | 'IN') database=qualifiedName)?
  ;
