package dev.keymine.rpc;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Dispatches requests by type. Handlers run on a virtual thread each, and may block. */
public final class RequestRouter {
  private final Map<Class<?>, Function<Request<?>, ?>> handlers = new ConcurrentHashMap<>();

  public <R, Q extends Request<R>> void register(Class<Q> type, Function<Q, R> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  public Set<Class<?>> getRequestTypes() {
    return Collections.unmodifiableSet(handlers.keySet());
  }

  @SuppressWarnings("unchecked") // register ties each request type to its reply type.
  public <R> R handle(Request<R> request) {
    Function<Request<?>, ?> handler = handlers.get(request.getClass());
    if (handler == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "No handler for request type " + request.getClass().getName());
    }
    return (R) handler.apply(request);
  }
}
