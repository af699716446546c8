package io.yardmaster.query.plan;

/**
 * The settings that shape a distributed plan.
 *
 * @param shuffleWidth the most fragments that read one Exchange
 * @param maxBroadcastBytes the largest join input that is sent inside fragments
 */
public record DistributionLimits(int shuffleWidth, long maxBroadcastBytes) {}
