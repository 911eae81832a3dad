package dev.keymine.testing.history.record;

import dev.keymine.client.json.JsonObject;
import java.time.Instant;

/**
 * One line of a history. A retried request is one event per attempt.
 *
 * @param actor a client's name, or the part of the test that made the observation
 * @param startMicros on the monotonic clock of the one process that records the history
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 */
public record Event(
    Operation operation,
    String actor,
    String subject,
    long startMicros,
    long endMicros,
    int status,
    JsonObject request,
    JsonObject response) {
  /** The actor that reuses snapshot names and request ids. */
  public static final String RECREATION_ACTOR = "recreation";

  public static final int NO_RESPONSE = 0;
  public static final int OK = 200;
  public static final int NO_CONTENT = 204;
  public static final int NOT_FOUND = 404;
  public static final int CONFLICT = 409;
  public static final int NOT_LEADER = 421;
  public static final int TOO_MANY_REQUESTS = 429;
  public static final int UNAVAILABLE = 503;

  static Event parseJson(JsonObject json) {
    return new Event(
        JsonObject.parseEnum("operation", json.getString("operation"), Operation.class),
        json.getString("actor"),
        json.getString("subject"),
        json.getLong("start_micros"),
        json.getLong("end_micros"),
        (int) json.getLong("status"),
        json.getObject("request"),
        json.getObject("response"));
  }

  JsonObject toJson() {
    return new JsonObject()
        .set("operation", operation)
        .set("actor", actor)
        .set("subject", subject)
        .set("start_micros", startMicros)
        .set("end_micros", endMicros)
        .set("status", status)
        .set("request", request)
        .set("response", response);
  }

  /** Returns whether the request may take effect at any later time, or never. */
  public boolean isIndeterminate() {
    return status == NO_RESPONSE || (status == UNAVAILABLE && !showsLostResult());
  }

  /** Returns whether the service said that no coordinator has the result, which is also a 503. */
  public boolean showsLostResult() {
    return (operation == Operation.GET_RESULT || operation == Operation.GET_INTERIM_RESULT)
        && "state_lost".equals(response.getObject("error").findString("code"));
  }

  public boolean isRetryable() {
    return isIndeterminate() || status == NOT_LEADER || status == TOO_MANY_REQUESTS;
  }

  /** Returns whether the response is the status of a job in a final state. */
  public boolean showsFinalState() {
    return showsResult() || showsState("failed") || showsState("cancelled");
  }

  public boolean showsResult() {
    return showsState("complete") || showsState("partial");
  }

  /** Returns whether the job is complete, or has stopped only at its {@code max_lhs}. */
  public boolean showsRequestedLevels() {
    return showsState("complete")
        || (showsState("partial") && "max_lhs".equals(response().findString("reason")));
  }

  public boolean showsInterimResult() {
    return !response.getList("interim_levels").isEmpty();
  }

  public boolean showsState(String state) {
    return state.equals(response.findString("state"));
  }

  public String describeEvent() {
    return "%s %s by %s at %s (status %d)"
        .formatted(operation, subject, actor, Instant.EPOCH.plusNanos(startMicros * 1000), status);
  }
}
