package dev.keymine.rpc;

/**
 * A message whose reply has type {@code R}. Requests and replies are records of primitives,
 * strings, enums, arrays, lists, string-keyed maps, {@link ByteSlice}s and such records. They are
 * never modified after they are sent, because the in-memory transport passes them by reference.
 */
public interface Request<R> {}
