// Queries and expressions.
parser grammar Query;

// SqlText gives these types to the token before a string: DATE '2024-01-01', _utf8 'a', 'a' 'b'.
tokens { TEMPORAL_PREFIX, CHARACTER_SET_PREFIX, STRING_PREFIX }

query: ('WITH' recursive='RECURSIVE'? namedQuery (',' namedQuery)*)? queryTerm orderBy? limit?;

namedQuery: identifier identifierList? 'AS' '(' query ')';

queryTerm
  : select                                                                       #selectTerm
  | '(' query ')'                                                                #nestedTerm
  | left=queryTerm operator='INTERSECT' setQuantifier? right=queryTerm           #setOperation
  | left=queryTerm operator=('UNION' | 'EXCEPT' | 'MINUS') setQuantifier? right=queryTerm
                                                                                 #setOperation
  ;

select
  : 'SELECT' setQuantifier? ('SQL_CACHE' | 'SQL_NO_CACHE')? selectItem (',' selectItem)*
    ('FROM' ('DUAL' | joinedRelation (',' joinedRelation)*))?
    ('WHERE' where=expression)?
    ('GROUP' 'BY' groupBy)?
    ('HAVING' having=expression)?
    ('QUALIFY' qualify=expression)?
    ('WINDOW' namedWindow (',' namedWindow)*)?
  ;

setQuantifier: 'ALL' | distinct='DISTINCT';

selectItem
  : (qualifiedName '.')? '*' ('EXCEPT' identifierList)?                          #allColumns
  | expression ('AS'? (identifier | STRING_LITERAL | EMPTY_ALIAS))?              #singleColumn
  ;

groupBy
  : kind=('ROLLUP' | 'CUBE') '(' expressionList ')'                              #rollupOrCube
  | 'GROUPING' 'SETS' '(' groupingSet (',' groupingSet)* ')'                     #groupingSets
  | expressionList ('WITH' rollup='ROLLUP')?                                     #groupingKeys
  ;

groupingSet: '(' expressionList? ')' | qualifiedName;

orderBy: 'ORDER' 'BY' sortItem (',' sortItem)*;

sortItem: expression ('ASC' | descending='DESC')? ('NULLS' nulls=('FIRST' | 'LAST'))?;

limit: 'LIMIT' (offset=limitValue ',' count=limitValue | count=limitValue ('OFFSET' offset=limitValue)?);

limitValue: INTEGER_LITERAL | '?';

joinedRelation: relation join*;

join
  : natural='NATURAL'?
    ('INNER' | 'CROSS' | side=('LEFT' | 'RIGHT') filter=('SEMI' | 'ANTI') | side=('LEFT' | 'RIGHT' | 'FULL') 'OUTER'?)?
    'JOIN' ('[' hint=identifier ']')? relation ('ON' expression | 'USING' identifierList)?
  ;

relation
  : qualifiedName (temporary='TEMPORARY'? 'PARTITION' partitions=identifierList)?
    ('AS'? identifier)?                                                          #namedRelation
  | relation 'LATERAL' 'VIEW' outer='OUTER'? name=identifier '(' expressionList ')'
    alias=identifier 'AS' column=identifier                                      #lateralView
  | name=identifier '(' (STRING_LITERAL '=' STRING_LITERAL ','?)* ')'
    ('AS'? alias=identifier)?                                                    #tableFunction
  | '(' query ')' ('AS'? identifier identifierList?)?                            #derivedRelation
  | '(' joinedRelation (',' joinedRelation)* ')'                                 #nestedRelation
  ;

expressionList: expression (',' expression)*;

// The logical operators are lists, so that a long chain is a wide tree and not a deep one.
expression: exclusiveDisjunction (('OR' | '||') exclusiveDisjunction)*;

exclusiveDisjunction: conjunction ('XOR' conjunction)*;

conjunction: negation (('AND' | '&&') negation)*;

negation: 'NOT' negation | predicate;

predicate: operand predicateSuffix*;

predicateSuffix
  : comparisonOperator quantifier=('ALL' | 'ANY' | 'SOME') '(' query ')'         #quantifiedComparison
  | comparisonOperator operand                                                   #comparison
  | 'IS' not='NOT'? truthValue=('NULL' | 'UNKNOWN' | 'TRUE' | 'FALSE')           #truthTest
  | not='NOT'? 'BETWEEN' lower=operand 'AND' upper=operand                       #between
  | not='NOT'? 'IN' '(' query ')'                                                #inSubquery
  | not='NOT'? 'IN' '(' expressionList ')'                                       #inList
  | not='NOT'? 'LIKE' pattern=operand ('ESCAPE' escape=operand)?                 #like
  | not='NOT'? ('REGEXP' | 'RLIKE') operand                                      #regexp
  ;

comparisonOperator: '=' | '<=>' | '<>' | '!=' | '<' | '<=' | '>' | '>=';

operand
  : primary ('COLLATE' collation=identifier)?                                    #primaryOperand
  | operator=('-' | '+' | '~' | '!' | 'BINARY') operand                          #unaryOperation
  | left=operand operator='^' right=operand                                      #binaryOperation
  | left=operand operator=('*' | '/' | '%' | 'DIV' | 'MOD') right=operand        #binaryOperation
  | left=operand operator=('+' | '-') right=operand                              #binaryOperation
  | left=operand operator=('<<' | '>>') right=operand                            #binaryOperation
  | left=operand operator='&' right=operand                                      #binaryOperation
  | left=operand operator='|' right=operand                                      #binaryOperation
  ;

primary
  : (INTEGER_LITERAL | DECIMAL_LITERAL | DOUBLE_LITERAL | '?')                   #numberOrParameter
  | CHARACTER_SET_PREFIX? STRING_PREFIX* STRING_LITERAL                          #stringConstant
  | ('_UTF8' | '_UTF8MB4' | '_BINARY')? (HEX_LITERAL | HEX_NUMBER)               #hexConstant
  | ('NULL' | 'TRUE' | 'FALSE')                                                  #keywordConstant
  | type=TEMPORAL_PREFIX STRING_LITERAL                                          #temporalConstant
  | SYSTEM_VARIABLE                                                              #systemVariable
  | '@' identifier                                                               #userVariable
  | '(' query ')'                                                                #scalarSubquery
  | '(' expressionList ')'                                                       #parenthesized
  | 'EXISTS' '(' query ')'                                                       #existsSubquery
  | 'CASE' subject=expression? whenClause+ ('ELSE' otherwise=expression)? 'END'  #caseExpression
  | 'INTERVAL' operand unit=identifier                                           #intervalValue
  | 'CONVERT' '(' expression (',' castType | 'USING' identifier) ')'             #convert
  | 'EXTRACT' '(' unit=identifier 'FROM' expression ')'                          #extract
  | 'POSITION' '(' operand 'IN' operand ')'                                      #position
  | 'TRIM' '(' side=('BOTH' | 'LEADING' | 'TRAILING') removed=expression? 'FROM' source=expression ')'
                                                                                 #trim
  | '[' expressionList? ']'                                                      #arrayLiteral
  | functionName '(' functionArguments? ')'
    (nullTreatment? 'OVER' (identifier | window))?                               #functionCall
  | niladicFunction                                                              #niladicCall
  | qualifiedName (arrow=('->' | '->>') STRING_LITERAL)?                         #columnReference
  ;

whenClause: 'WHEN' condition=expression 'THEN' result=expression;

castType
  : (identifier | 'BINARY') ('INT' | 'INTEGER' | 'PRECISION')?
    ('(' INTEGER_LITERAL (',' INTEGER_LITERAL)? ')')?
  ;

functionName: identifier | niladicFunction | 'LEFT' | 'RIGHT' | 'MOD';

niladicFunction
  : 'CURRENT_DATE' | 'CURRENT_TIME' | 'CURRENT_TIMESTAMP' | 'CURRENT_USER' | 'LOCALTIME' | 'LOCALTIMESTAMP'
  ;

// AS belongs to CAST, FROM and FOR to SUBSTRING and TRIM, and the rest to GROUP_CONCAT. With rules
// of their own, the parser would have to look past the first argument to choose one.
functionArguments
  : '*'
  | setQuantifier? expressionList ('AS' castType | 'FROM' from=expression ('FOR' length=expression)?)?
    orderBy? ('SEPARATOR' separator=expression)? nullTreatment?
  ;

nullTreatment: (ignore='IGNORE' | 'RESPECT') 'NULLS';

namedWindow: identifier 'AS' window;

window: '(' ('PARTITION' 'BY' expressionList)? orderBy? frame? ')';

frame: unit=('ROWS' | 'RANGE') ('BETWEEN' lower=frameBound 'AND' upper=frameBound | lower=frameBound);

frameBound: 'CURRENT' 'ROW' | ('UNBOUNDED' | INTEGER_LITERAL) direction=('PRECEDING' | 'FOLLOWING');

identifierList: '(' identifier (',' identifier)* ')';

qualifiedName: identifier ('.' identifier)*;

identifier: QUOTED_IDENTIFIER | unreservedWord;

// Defined by exclusion, so that a new keyword never breaks a table or column of the same name.
unreservedWord
  : ~( 'ALL' | 'AND' | 'AS' | 'ASC' | 'BETWEEN' | 'BINARY' | 'BOTH' | 'BY' | 'CASE' | 'COLLATE'
     | 'CONVERT' | 'CROSS' | 'CURRENT_DATE' | 'CURRENT_TIME' | 'CURRENT_TIMESTAMP' | 'CURRENT_USER'
     | 'DEFAULT' | 'DESC' | 'DISTINCT' | 'DIV' | 'DUAL' | 'ELSE' | 'EXCEPT' | 'EXISTS' | 'FALSE' | 'FOR'
     | 'FROM' | 'FULL' | 'GROUP' | 'HAVING' | 'IN' | 'INNER' | 'INTERSECT' | 'INTERVAL' | 'INTO' | 'IS'
     | 'JOIN' | 'LEADING' | 'LEFT' | 'LIKE' | 'LIMIT' | 'LOCALTIME' | 'LOCALTIMESTAMP' | 'MINUS' | 'MOD'
     | 'NATURAL' | 'NOT' | 'NULL' | 'ON' | 'OR' | 'ORDER' | 'OUTER' | 'OVER' | 'PARTITION' | 'REGEXP'
     | 'RIGHT' | 'RLIKE' | 'SELECT' | 'SEPARATOR' | 'SET' | 'SQL_CACHE' | 'SQL_NO_CACHE' | 'THEN' | 'TRAILING'
     | 'TRUE' | 'UNION' | 'USING' | 'VALUES' | 'WHEN' | 'WHERE' | 'WINDOW' | 'WITH' | 'XOR'
     | '(' | ')' | '[' | ']' | ',' | '.' | ';' | '?' | '@' | ':=' | '=' | '<=>' | '<>' | '!=' | '<' | '<='
     | '>' | '>=' | '+' | '-' | '*' | '/' | '%' | '^' | '~' | '!' | '&' | '|' | '&&' | '||' | '<<' | '>>'
     | '->' | '->>'
     | STRING_LITERAL | HEX_LITERAL | INTEGER_LITERAL | DECIMAL_LITERAL | DOUBLE_LITERAL
     | QUOTED_IDENTIFIER | EMPTY_ALIAS | SYSTEM_VARIABLE | MALFORMED_NUMBER | UNTERMINATED_COMMENT | UNEXPECTED_CHARACTER
     | HEX_NUMBER | BIT_LITERAL | UNTERMINATED_STRING | TEMPORAL_PREFIX | CHARACTER_SET_PREFIX | STRING_PREFIX
     )
  ;
