package dev.keymine.testing;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * An in-memory network with the failure semantics of the socket transport: a broken link fails its
 * calls with {@code UNAVAILABLE} and interrupts their handlers. A node's calls to itself never
 * fail.
 */
final class FaultyNetwork {
  private final InMemoryTransport transport = new InMemoryTransport();
  private final Set<Call> activeCalls = ConcurrentHashMap.newKeySet();
  private final Set<String> disconnectedIds = ConcurrentHashMap.newKeySet();
  private final Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();
  private final Map<String, CompletableFuture<Void>> pauses = new ConcurrentHashMap<>();
  private final Queue<Message> droppedMessages = new ConcurrentLinkedQueue<>();
  private volatile Interceptor interceptor = this::deliverMessage;

  record Message(String sourceId, String targetId, Request<?> request) {
    boolean involvesNode(String nodeId) {
      return sourceId.equals(nodeId) || targetId.equals(nodeId);
    }

    boolean isRemote() {
      return !sourceId.equals(targetId);
    }
  }

  /** Decides the fate of each message, on a thread of its own. */
  interface Interceptor {
    Object interceptMessage(Message message);
  }

  private record Call(Message message, CompletableFuture<?> reply, Thread thread) {}

  void addNode(String nodeId, RequestRouter router) {
    transport.addNode(nodeId, router);
    disconnectedIds.remove(nodeId);
  }

  /** Returns the transport of a process, which is disconnected once {@code alive} is false. */
  Transport createTransport(String sourceId, BooleanSupplier alive) {
    return new Transport() {
      @Override
      public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
        Message message = new Message(sourceId, nodeId, request);
        if (alive.getAsBoolean()) {
          return startCall(message, interceptor);
        }
        droppedMessages.add(message);
        return CompletableFuture.failedFuture(createFailure(message));
      }
    };
  }

  void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Runs the handler of {@code message}, once neither end is paused. */
  Object deliverMessage(Message message) {
    for (String nodeId : List.of(message.sourceId, message.targetId)) {
      CompletableFuture<Void> pause = pauses.get(nodeId);
      if (pause != null) {
        failActiveCalls(
            other -> other.equals(message) && other.isRemote() && other.targetId.equals(nodeId),
            false);
        pause.join();
      }
    }
    if (disconnectedIds.stream().anyMatch(message::involvesNode)
        || cutLinks.contains(List.of(message.sourceId, message.targetId))) {
      droppedMessages.add(message);
      throw createFailure(message);
    }
    return transport.call(message.targetId, message.request);
  }

  /** Delivers {@code message} after {@code delay} has returned, and discards the reply. */
  CompletableFuture<?> deliverAfter(Message message, Runnable delay) {
    return startCall(
        message,
        _ -> {
          delay.run();
          return deliverMessage(message);
        });
  }

  void disconnect(String nodeId) {
    disconnectedIds.add(nodeId);
    failActiveCalls(message -> message.involvesNode(nodeId), true);
  }

  /** Fails the calls to a node. Those calls, and the node's own, are delivered when it resumes. */
  void pauseNode(String nodeId) {
    pauses.put(nodeId, new CompletableFuture<>());
    failActiveCalls(message -> message.isRemote() && message.targetId.equals(nodeId), false);
  }

  void dropLink(String sourceId, String targetId) {
    cutLinks.add(List.of(sourceId, targetId));
    failActiveCalls(
        message -> message.sourceId.equals(sourceId) && message.targetId.equals(targetId), true);
  }

  /** Ends all pauses and cuts. */
  void restoreLinks() {
    cutLinks.clear();
    List.copyOf(pauses.keySet()).forEach(nodeId -> pauses.remove(nodeId).complete(null));
  }

  List<Message> listActiveMessages() {
    return activeCalls.stream().map(Call::message).toList();
  }

  List<Message> listDroppedMessages() {
    return List.copyOf(droppedMessages);
  }

  static KeymineException createFailure(Message message) {
    return new KeymineException(
        ErrorCode.UNAVAILABLE,
        "Injected fault from " + message.sourceId + " to " + message.targetId);
  }

  private void failActiveCalls(Predicate<Message> filter, boolean interruptHandlers) {
    for (Call call : activeCalls) {
      if (filter.test(call.message)
          && call.reply.completeExceptionally(createFailure(call.message))
          && interruptHandlers) {
        droppedMessages.add(call.message);
        call.thread.interrupt();
      }
    }
  }

  @SuppressWarnings("unchecked") // An interceptor returns the reply of the message's request.
  private <R> CompletableFuture<R> startCall(Message message, Interceptor handler) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    Thread thread =
        Thread.ofVirtual()
            .unstarted(() -> {
              try {
                reply.complete((R) handler.interceptMessage(message));
              } catch (RuntimeException | Error e) {
                reply.completeExceptionally(KeymineException.from(e));
              } finally {
                activeCalls.remove(new Call(message, reply, Thread.currentThread()));
              }
            });
    activeCalls.add(new Call(message, reply, thread));
    thread.start();
    var _ =
        reply.whenComplete((_, _) -> {
          if (reply.isCancelled()) {
            thread.interrupt();
          }
        });
    return reply;
  }
}
