package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;

/** A refusal whose HTTP status is more specific than the one of its {@link ErrorCode}. */
final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final ErrorCode code;

  HttpException(int status, ErrorCode code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  int getStatus() {
    return status;
  }

  ErrorCode getCode() {
    return code;
  }
}
