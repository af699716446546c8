package io.yardmaster.simulator.runtime;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Delays every message, so that messages overtake each other, and loses or duplicates some. */
public final class Network {
  /** No message takes longer. */
  public static final Duration MAX_DELAY = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Multiset<Link> blockedLinks = HashMultiset.create();
  private final Multiset<String> slowAddresses = HashMultiset.create();
  private final Map<Link, Duration> delaysByLink = new HashMap<>();
  private final Map<Link, Integer> maxBytesByLink = new HashMap<>();
  private double faultProbability;

  /** One direction between two addresses. */
  public record Link(String source, String destination) {}

  public Network(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sets the probability of each of loss, duplication and a long delay, per message. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Blocks {@code links} until the result is run. */
  public Runnable blockLinks(List<Link> links) {
    blockedLinks.addAll(links);
    return () -> links.forEach(blockedLinks::remove);
  }

  /** Slows all messages to and from {@code address} until the result is run. */
  public Runnable slowAddress(String address) {
    slowAddresses.add(address);
    return () -> slowAddresses.remove(address);
  }

  /** Adds {@code delay} to every later message on {@code link}. */
  public void delayLink(Link link, Duration delay) {
    delaysByLink.put(link, delay);
  }

  /** Loses every later storage message above {@code maxBytes}, as a wrong MTU would. */
  public void limitMessageSize(Link link, int maxBytes) {
    maxBytesByLink.put(link, maxBytes);
  }

  /** The result never completes if {@code message} is too large for {@code link}. */
  public <T extends MessageLite> CompletableFuture<T> filterBySize(Link link, T message) {
    Integer maxBytes = maxBytesByLink.get(link);
    return maxBytes != null && message.getSerializedSize() > maxBytes
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(message);
  }

  public boolean areConnected(String first, String second) {
    return !isBlocked(first, second) && !isBlocked(second, first);
  }

  public boolean drawFault() {
    return scheduler.drawBoolean(faultProbability);
  }

  public Duration drawLatency(String source, String destination) {
    Duration latency =
        slowAddresses.contains(source) || slowAddresses.contains(destination)
            ? scheduler.drawDuration(10, 500)
            : scheduler.drawDuration(0.1, 3);
    return latency.plus(delaysByLink.getOrDefault(new Link(source, destination), Duration.ZERO));
  }

  /** Schedules {@code delivery}, or returns false if the message is lost. */
  public boolean trySend(String source, String destination, Runnable delivery) {
    if (isBlocked(source, destination) || drawFault()) {
      return false;
    }
    scheduler.schedule(
        drawFault()
            ? scheduler.drawDuration(5, (double) MAX_DELAY.toMillis())
            : drawLatency(source, destination),
        delivery);
    return true;
  }

  private boolean isBlocked(String source, String destination) {
    return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, destination));
  }
}
