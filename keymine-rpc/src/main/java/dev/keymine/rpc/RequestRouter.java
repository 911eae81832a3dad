package dev.keymine.rpc;

import dev.keymine.common.ActivityTrace;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Dispatches requests by type. Handlers run on a virtual thread each, and may block. */
public final class RequestRouter {
  private final Map<Class<?>, Function<Request<?>, ?>> handlers = new ConcurrentHashMap<>();
  private volatile Consumer<RuntimeException> failureListener = _ -> {};

  /** {@code listener} runs on the thread of a handler that has failed, before the reply is sent. */
  public void setFailureListener(Consumer<RuntimeException> listener) {
    failureListener = listener;
  }

  public <R, Q extends Request<R>> void register(Class<Q> type, Function<Q, R> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  /** As {@link #register}, for a request that is acknowledged once {@code action} has returned. */
  public <Q extends Request<Acknowledgement>> void registerAction(
      Class<Q> type, Consumer<Q> action) {
    register(
        type,
        request -> {
          action.accept(request);
          return Acknowledgement.INSTANCE;
        });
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
    try {
      return (R)
          ActivityTrace.traceCall(request.getClass().getSimpleName(), () -> handler.apply(request));
    } catch (RuntimeException e) {
      failureListener.accept(e);
      throw e;
    }
  }
}
