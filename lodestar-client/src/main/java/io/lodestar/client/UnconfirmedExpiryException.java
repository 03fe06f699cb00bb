package io.lodestar.client;

/**
 * A refused change of a table's retention or TTL, which would or could expire existing history or
 * rows.
 */
public final class UnconfirmedExpiryException extends LodestarException {
  private static final long serialVersionUID = 1L;

  private final String effect;

  public UnconfirmedExpiryException(String effect) {
    super(
        ErrorCode.FAILED_PRECONDITION,
        effect + "; call setTableOptionsAndExpireHistory to confirm");
    this.effect = effect;
  }

  /** Returns a sentence that says what the change expires. */
  public String getEffect() {
    return effect;
  }
}
