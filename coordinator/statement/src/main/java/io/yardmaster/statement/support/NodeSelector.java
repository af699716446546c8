package io.yardmaster.statement.support;

import static com.google.common.base.Preconditions.checkArgument;
import static io.yardmaster.sql.Syntax.decodeString;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.sql.grammar.SqlParser.NodeSelectionContext;
import io.yardmaster.sql.grammar.SqlParser.StringListContext;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Finds the storage nodes that a statement names. An unknown name is an error. */
public record NodeSelector(MetadataImage image) {
  public static final String RACK_PROPERTY = "tag.rack";
  public static final String ZONE_PROPERTY = "tag.zone";

  public List<StorageNode> selectNodes(NodeSelectionContext selection) {
    return switch (Ascii.toLowerCase(selection.kind.getText())) {
      case "rack" -> selectByTag(selection.stringList(), RACK_PROPERTY, StorageNode::getRack);
      case "zone" -> selectByTag(selection.stringList(), ZONE_PROPERTY, StorageNode::getZone);
      default -> selectNodes(selection.stringList());
    };
  }

  public List<StorageNode> selectNodes(StringListContext names) {
    return streamLiterals(names).map(this::selectNode).toList();
  }

  /** A node is named by its address or by its id. */
  public StorageNode selectNode(Token literal) {
    Long nodeId = Longs.tryParse(decodeString(literal));
    if (nodeId != null) {
      return image.getNode(nodeId);
    }
    String address = normalizeAddress(decodeString(literal));
    return image.nodes().values().stream()
        .filter(node -> node.getAddress().equals(address))
        .findAny()
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.OBJECT_NOT_FOUND, "Unknown backend '%s'".formatted(address)));
  }

  /** Returns {@code text} as {@code host:port}, or throws {@code INVALID_ARGUMENT}. */
  public static String normalizeAddress(String text) {
    try {
      HostAndPort address = HostAndPort.fromString(text.strip()).requireBracketsForIPv6();
      checkArgument(
          address.getPortOrDefault(0) > 0 && address.getHost().matches("[\\w.:-]{1,253}"));
      return address.toString();
    } catch (IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid address '%s': expected host:port".formatted(text.strip()),
          e);
    }
  }

  private List<StorageNode> selectByTag(
      StringListContext values, String property, Function<StorageNode, String> getTag) {
    return streamLiterals(values)
        .flatMap(literal -> selectByTag(decodeString(literal), property, getTag).stream())
        .toList();
  }

  private List<StorageNode> selectByTag(
      String value, String property, Function<StorageNode, String> getTag) {
    List<StorageNode> nodes =
        image.nodes().values().stream()
            .filter(node -> !value.isEmpty() && getTag.apply(node).equals(value))
            .toList();
    if (nodes.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.OBJECT_NOT_FOUND, "No backend has %s='%s'".formatted(property, value));
    }
    return nodes;
  }

  private static Stream<Token> streamLiterals(StringListContext list) {
    return list.STRING_LITERAL().stream().map(TerminalNode::getSymbol);
  }
}
