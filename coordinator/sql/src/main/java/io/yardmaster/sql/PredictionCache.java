package io.yardmaster.sql;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.sql.grammar.SqlParser;
import java.util.Arrays;
import org.antlr.v4.runtime.atn.ATNConfigSet;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;
import org.jspecify.annotations.Nullable;

/**
 * A bounded replacement for the generated parser's static cache of look-ahead automata, which grows
 * with every new shape of input and never shrinks. Thread-safe.
 */
final class PredictionCache {
  private static final int MAX_STATE_COUNT = 20_000;

  private volatile Generation generation = new Generation();

  ParserATNSimulator createSimulator(SqlParser parser, int tokenCount) {
    Generation current = generation;
    if (current.countStates() > MAX_STATE_COUNT) {
      current = new Generation();
      generation = current;
    }
    return new LimitedSimulator(parser, current, tokenCount);
  }

  /**
   * Bounds the look-ahead that the cache cannot answer. After {@code ((SELECT}, the parser must
   * look past the whole subquery, and each nesting level there makes the next step slower. Cached
   * steps are bounded too, so that no ambiguity in the grammar can make parsing quadratic.
   */
  private static final class LimitedSimulator extends ParserATNSimulator {
    private final long maxCachedStepCount;
    private long cachedStepCount;
    private int stepCount;

    LimitedSimulator(SqlParser parser, Generation generation, int tokenCount) {
      super(parser, SqlParser._ATN, generation.automata, generation.contexts);
      maxCachedStepCount =
          (long) tokenCount * SqlLimits.MAX_LOOK_AHEAD_STEPS_PER_TOKEN
              + SqlLimits.MAX_LOOK_AHEAD_STEPS_FOR_NESTING;
    }

    @Override
    protected @Nullable DFAState getExistingTargetState(DFAState state, int tokenType) {
      SqlLimits.checkLimit("the parser's look-ahead", ++cachedStepCount, maxCachedStepCount);
      return super.getExistingTargetState(state, tokenType);
    }

    @Override
    protected ATNConfigSet computeReachSet(
        ATNConfigSet closure, int tokenType, boolean fullContext) {
      SqlLimits.checkLimit("the parser's look-ahead", ++stepCount, SqlLimits.MAX_LOOK_AHEAD_STEPS);
      RequestControl.checkCurrent();
      return super.computeReachSet(closure, tokenType, fullContext);
    }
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
