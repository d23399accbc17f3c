package dev.hitless.openflow.flow;

/** A switch refused a request, and changed nothing. */
public class OpenFlowException extends RuntimeException {
  private final transient OpenFlowError error;

  public OpenFlowException(OpenFlowError error) {
    super(error.toString());
    this.error = error;
  }

  public OpenFlowError error() {
    return error;
  }
}
