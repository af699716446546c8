package io.yardmaster.sql;

import io.yardmaster.sql.grammar.SqlParser;
import java.util.Arrays;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;

/**
 * A bounded replacement for the generated parser's static cache of look-ahead automata, which grows
 * with every new shape of input and never shrinks. Thread-safe.
 */
final class PredictionCache {
  private static final int MAX_STATE_COUNT = 20_000;

  private volatile Generation generation = new Generation();

  ParserATNSimulator createSimulator(SqlParser parser) {
    Generation current = generation;
    if (current.countStates() > MAX_STATE_COUNT) {
      current = new Generation();
      generation = current;
    }
    return new ParserATNSimulator(parser, SqlParser._ATN, current.automata, current.contexts);
  }

  private static final class Generation {
    final DFA[] automata = new DFA[SqlParser._ATN.getNumberOfDecisions()];
    final PredictionContextCache contexts = new PredictionContextCache();

    Generation() {
      Arrays.setAll(
          automata, decision -> new DFA(SqlParser._ATN.getDecisionState(decision), decision));
    }

    /** Reads the sizes without ANTLR's locks: a stale count only delays the replacement. */
    int countStates() {
      int stateCount = 0;
      for (DFA automaton : automata) {
        stateCount += automaton.states.size();
      }
      return stateCount;
    }
  }
}
