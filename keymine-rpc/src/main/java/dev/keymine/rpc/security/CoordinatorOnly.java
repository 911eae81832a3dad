package dev.keymine.rpc.security;

/**
 * Marks a request that a node accepts only from a peer with {@link NodeCredentials#toCoordinator}.
 */
public interface CoordinatorOnly {}
