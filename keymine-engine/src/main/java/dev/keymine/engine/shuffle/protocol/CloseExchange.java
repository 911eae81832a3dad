package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;

/** Releases the rows of an exchange. */
public record CloseExchange(JobTag tag, long exchangeId) implements Request<Acknowledgement> {}
