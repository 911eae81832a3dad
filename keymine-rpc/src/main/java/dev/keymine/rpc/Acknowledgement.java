package dev.keymine.rpc;

/** The reply to a request that returns nothing. */
public record Acknowledgement() {
  public static final Acknowledgement INSTANCE = new Acknowledgement();
}
