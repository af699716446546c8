package io.yardmaster.statement.definition;

/** Where the text of a definition comes from, which decides the rules that it must satisfy. */
public enum DefinitionOrigin {
  /** A client's statement. */
  NEW,
  /** A manifest. The object exists, and an earlier release may have had fewer rules for it. */
  STORED
}
