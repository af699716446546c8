// The MySQL dialect of Apache Doris. Keywords are written inline in the imported grammars. A keyword
// is also a valid identifier unless the rule unreservedWord in Query.g4 excludes it.
grammar Sql;

options { caseInsensitive = true; }

import Statement, Query, Tokens;

standaloneQuery: query ';'* EOF;

standaloneExpression: expression EOF;
