package io.yardmaster.storagenode.model;

import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import java.util.List;

/** What one transaction writes to a tablet: rows, or else the conditions of a delete predicate. */
record Write(
    long txnId,
    List<Column> columns,
    boolean partial,
    List<List<Object>> rows,
    List<DeleteCondition> conditions) {}
