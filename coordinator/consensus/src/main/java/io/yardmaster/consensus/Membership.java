package io.yardmaster.consensus;

import java.util.List;

/** The RPC addresses of the journal's members, each list sorted. */
public record Membership(List<String> voters, List<String> observers) {
  public Membership {
    voters = voters.stream().sorted().toList();
    observers = observers.stream().sorted().toList();
  }
}
