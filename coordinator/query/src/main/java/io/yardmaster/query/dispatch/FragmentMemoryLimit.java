package io.yardmaster.query.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.query.QuerySettings;
import java.util.BitSet;
import java.util.List;

/**
 * Chooses a fragment's {@code memory_limit_bytes}.
 *
 * <p>A node keeps the strings of a column in one array, and copies it into a larger one before it
 * reserves that (protocol/ERRATA.md). The node exits if the array is nearly as large as its {@code
 * query_memory_bytes}, so a fragment that accumulates strings gets at most {@code maxBytes}.
 */
record FragmentMemoryLimit(long maxBytes) {
  /** A {@code queryLimitBytes} or result of 0 leaves the limit to the node. */
  long chooseLimit(Plan plan, long queryLimitBytes) {
    boolean isLower = maxBytes > 0 && (queryLimitBytes == 0 || maxBytes < queryLimitBytes);
    return isLower && accumulatesStrings(plan) ? maxBytes : queryLimitBytes;
  }

  /**
   * Returns a node's error message with the name of the setting, if that was the exceeded limit.
   */
  String insertSettingName(String message) {
    return message.replace(
        "memory_limit_bytes=" + maxBytes,
        QuerySettings.MAX_FRAGMENT_MEMORY_BYTES.name() + "=" + maxBytes);
  }

  private static boolean accumulatesStrings(Plan plan) {
    BitSet stringOutputs = new BitSet();
    for (int index = 0; index < plan.getNodesCount(); index++) {
      PlanNode node = plan.getNodes(index);
      boolean hasStringInput = Iterables.any(node.getInputsList(), stringOutputs::get);
      if (hasStringInput && (node.hasAggregate() || node.hasJoin() || node.hasSort())) {
        return true;
      }
      stringOutputs.set(
          index,
          (hasStringInput && !node.hasProject())
              || Iterables.any(listDeclaredTypes(node), type -> type.getKind() == TypeKind.STRING));
    }
    return false;
  }

  /** Returns no types for an operator whose output types follow from its inputs. */
  private static List<DataType> listDeclaredTypes(PlanNode node) {
    return switch (node.getOperatorCase()) {
      case SCAN -> Lists.transform(node.getScan().getColumnsList(), Column::getType);
      case VALUES -> node.getValues().getTypesList();
      case EXCHANGE -> node.getExchange().getTypesList();
      case PROJECT ->
          Lists.transform(
              node.getProject().getExpressionsList(),
              expression -> expression.getNodesList().getLast().getType());
      default -> List.of();
    };
  }
}
