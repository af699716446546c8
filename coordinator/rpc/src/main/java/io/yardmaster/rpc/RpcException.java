package io.yardmaster.rpc;

/** A call that got no reply. It has no stack trace, which would show only an I/O thread. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why there was no reply. */
  public enum Reason {
    /** No connection could be established or authenticated. The request was not sent. */
    UNREACHABLE,
    /** Too many bytes are queued for the address. The request was not sent. */
    OVERLOADED,
    /** The request exceeds the frame size limit. It was not sent. */
    REQUEST_TOO_LARGE,
    /** The timeout elapsed. The request may have taken effect, or may still do so. */
    TIMEOUT,
    /** The connection closed. The request may have taken effect, or may still do so. */
    CONNECTION_LOST,
    /** The peer has no handler yet, or its handler failed unexpectedly. The outcome is unknown. */
    REMOTE_FAILURE
  }

  private final Reason reason;

  public RpcException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns false only if the request certainly never left this process. */
  public boolean isOutcomeUnknown() {
    return switch (reason) {
      case UNREACHABLE, OVERLOADED, REQUEST_TOO_LARGE -> false;
      case TIMEOUT, CONNECTION_LOST, REMOTE_FAILURE -> true;
    };
  }
}
