package dev.keymine.rpc.security;

/**
 * Marks a request that a node accepts only from a peer whose {@link NodeIdentity} is a coordinator.
 */
public interface CoordinatorOnly {}
