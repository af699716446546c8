package io.yardmaster.simulator.node;

import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.WriteItem;
import java.util.List;

/** The rows or the delete predicate of one accepted write item, with its request's columns. */
record StoredItem(List<Column> columns, boolean partial, WriteItem item) {}
