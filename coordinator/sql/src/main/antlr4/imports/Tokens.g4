// The tokens that are not keywords or punctuation.
lexer grammar Tokens;

STRING_LITERAL: 'N'? OPEN_SINGLE_QUOTED '\'' | OPEN_DOUBLE_QUOTED '"';

HEX_LITERAL: 'X\'' ([0-9A-F] [0-9A-F])* '\'';

HEX_NUMBER: '0X' [0-9A-F]+;

INTEGER_LITERAL: DIGITS;

DECIMAL_LITERAL: FRACTION;

DOUBLE_LITERAL: (DIGITS | FRACTION) 'E' [+-]? DIGITS;

// No rule names these words, but SqlText recognizes them before a string.
DATE: 'DATE';
TIMESTAMP: 'TIMESTAMP';

IDENTIFIER: LETTER (LETTER | [0-9$])*;

QUOTED_IDENTIFIER: '`' ('``' | ~'`')+ '`';

// Dumps give this name to a view's column '' that has no alias.
EMPTY_ALIAS: '``';

SYSTEM_VARIABLE: '@@' (IDENTIFIER '.')? IDENTIFIER;

// No rule accepts these tokens. Without them, 1st would be read as the number 1 with the alias st,
// and b'10' as the column b with the alias 10.
BIT_LITERAL: 'B\'' [01]* '\'';
MALFORMED_NUMBER: DIGITS LETTER (LETTER | [0-9])*;

// As in MySQL, 1--1 is a subtraction: a comment needs whitespace after its dashes.
LINE_COMMENT: ('--' ([ \t] ~[\r\n]* | [\r\n] | EOF) | '#' ~[\r\n]*) -> skip;

BLOCK_COMMENT: '/*' COMMENT_BODY '*'+ '/' -> skip;

// Consuming the rest of the input keeps lexing linear when it has many openers.
UNTERMINATED_STRING: OPEN_SINGLE_QUOTED | OPEN_DOUBLE_QUOTED;
UNTERMINATED_COMMENT: '/*' COMMENT_BODY '*'*;

WHITESPACE: [ \t\r\n\f]+ -> skip;

// Leaves the error, with its position, to the parser.
UNEXPECTED_CHARACTER: .;

fragment OPEN_SINGLE_QUOTED: '\'' ('\\' . | '\'\'' | ~['\\])*;
fragment OPEN_DOUBLE_QUOTED: '"' ('\\' . | '""' | ~["\\])*;
fragment COMMENT_BODY: (~'*' | '*'+ ~[*/])*;
fragment DIGITS: [0-9]+;
fragment FRACTION: DIGITS '.' [0-9]* | '.' DIGITS;
fragment LETTER options { caseInsensitive = false; }: [A-Za-z_\u{80}-\u{10FFFF}];
