package io.lodestar.client;

/** A refused change of a table's retention, which would or could expire existing history. */
public final class UnconfirmedExpiryException extends LodestarException {
  private static final long serialVersionUID = 1L;

  private final String effect;

  public UnconfirmedExpiryException(String effect) {
    super(
        ErrorCode.FAILED_PRECONDITION,
        effect + "; call setTableOptionsAndExpireHistory to confirm");
    this.effect = effect;
  }

  /** Returns a sentence that says how much history the change expires. */
  public String getEffect() {
    return effect;
  }
}
