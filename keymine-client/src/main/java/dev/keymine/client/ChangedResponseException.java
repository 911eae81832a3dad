package dev.keymine.client;

/** The cause of a failed download whose repeated response starts with other bytes. */
public final class ChangedResponseException extends Exception {
  private static final long serialVersionUID = 1L;
}
