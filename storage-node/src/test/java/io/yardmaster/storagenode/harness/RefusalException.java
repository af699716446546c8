package io.yardmaster.storagenode.harness;

import io.yardmaster.protocol.Reply;

/** A call that a test expected to succeed was refused. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reply reply;

  RefusalException(Reply reply) {
    super(reply.getStatus() + ": " + reply.getMessage());
    this.reply = reply;
  }

  public Reply getReply() {
    return reply;
  }
}
