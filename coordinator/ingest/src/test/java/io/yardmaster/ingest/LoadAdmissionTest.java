package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadAdmissionTest {
  private static final long CAPACITY_BYTES = 100 << 20;
  private static final long SMALL_LOAD_BYTES = 64 << 10;

  private final LoadAdmission admission = new LoadAdmission(CAPACITY_BYTES);

  @Test
  void busyTableLeavesMemoryForOtherTablesAndBusyUserForOtherUsers() {
    assertThat(reserveUntilRefused(1, "busy", SMALL_LOAD_BYTES)).hasSize(1_280);

    assertThat(reserveUntilRefused(1, "quiet", SMALL_LOAD_BYTES)).isEmpty();
    assertThat(reserveUntilRefused(2, "busy", SMALL_LOAD_BYTES)).hasSize(160);
    assertThat(reserveUntilRefused(3, "busy", SMALL_LOAD_BYTES)).isEmpty();
    assertThat(reserveUntilRefused(3, "quiet", SMALL_LOAD_BYTES)).hasSize(128);
  }

  @Test
  void largeLoadsLeaveMemoryForSmallOnes() {
    assertThat(reserveUntilRefused(1, "loader", 8 << 20)).hasSize(8);

    assertThat(reserveUntilRefused(2, "loader", SMALL_LOAD_BYTES)).isNotEmpty();
  }

  @Test
  void releaseReturnsAllMemory() {
    reserveUntilRefused(1, "loader", SMALL_LOAD_BYTES).forEach(LoadAdmission.Reservation::release);

    assertThat(admission.getReservedBytes()).isZero();
  }

  private List<LoadAdmission.Reservation> reserveUntilRefused(
      long tableId, String user, long byteCount) {
    List<LoadAdmission.Reservation> reservations = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (admission.getReservedBytes() <= CAPACITY_BYTES) {
                LoadAdmission.Reservation reservation = admission.openReservation(tableId, user);
                reservation.growTo(byteCount);
                reservations.add(reservation);
              }
            })
        .hasMessageContaining("max_load_memory");
    return reservations;
  }
}
