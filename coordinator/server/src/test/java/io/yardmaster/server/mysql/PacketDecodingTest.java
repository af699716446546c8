package io.yardmaster.server.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.session.CharacterSet;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Random bytes either decode or fail with an exception that has a MySQL error. */
class PacketDecodingTest {
  private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 20_000);

  @AutoClose private final ThreadEventLoop clock = new ThreadEventLoop("timers");
  private final Budget memory =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock, /* heapBytes= */ 16 << 20)
          .getMemory(MemoryShare.SESSION_STATE);

  @Test
  void decodesOrRefusesAnyHandshakeResponse() {
    fuzzDecoder(
        (payload, random) -> HandshakeResponse.decode(payload, new Capabilities(random.nextInt())));
  }

  @Test
  void decodesOrRefusesAnyChangeOfUser() {
    fuzzDecoder(
        (payload, random) ->
            HandshakeResponse.decodeChangeUser(
                payload, new Capabilities(random.nextInt()), CharacterSet.UTF8MB4));
  }

  @Test
  void decodesOrRefusesAnyParametersAndReleasesTheirMemory() {

    SqlText text = SqlText.tokenize("SELECT ?, ?");

    fuzzDecoder(
        (payload, random) -> {
          try (PreparedStatement statement =
              new PreparedStatement(text, null, new Reservation(memory))) {
            if (random.nextInt(4) == 0) {
              statement.appendLongData(random.nextInt(3), createPayload(random));
            }
            statement.readParameters(payload, CharacterSet.UTF8MB4);
          }
        });

    assertThat(memory.getUsedAmount()).isZero();
  }

  @Test
  void decodesAnUnsignedBigintAboveTheSignedRange() {
    assertThat(
            ParameterDecoder.readValue(
                Unpooled.copyLong(-1L), 0x8000 | ColumnType.LONGLONG, CharacterSet.UTF8MB4))
        .isEqualTo(new BigDecimal("18446744073709551615"));
  }

  @Test
  void keepsTheParameterTypesOfAnExecutionWhoseLongDataFailed() {
    PreparedStatement statement =
        new PreparedStatement(SqlText.tokenize("SELECT ?"), null, new Reservation(memory));
    String bindBigint = "010800";
    String bindDouble = "010500";
    String keepTypes = "00";
    assertThat(readParameters(statement, bindBigint + "0700000000000000")).containsExactly(7L);
    statement.appendLongData(0, Unpooled.wrappedBuffer(new byte[Packet.MAX_COMMAND_LENGTH]));

    assertThatThrownBy(() -> readParameters(statement, bindDouble))
        .hasMessageContaining("the length of the parameters");

    assertThat(readParameters(statement, keepTypes + "000000000000f83f")).containsExactly(1.5);
  }

  private static List<@Nullable Object> readParameters(
      PreparedStatement statement, String hexAfterNullBitmap) {
    return statement.readParameters(
        Unpooled.wrappedBuffer(HexFormat.of().parseHex("000100000000" + hexAfterNullBitmap)),
        CharacterSet.UTF8MB4);
  }

  private static void fuzzDecoder(BiConsumer<ByteBuf, SplittableRandom> decoder) {
    int refusedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      try {
        decoder.accept(createPayload(random), random);
      } catch (IndexOutOfBoundsException | ProtocolException | YardmasterException e) {
        refusedCount++;
      } catch (RuntimeException e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(refusedCount).isStrictlyBetween(0, SEED_COUNT);
  }

  /** Most bytes are type codes, short lengths or length markers, so that decoding gets far. */
  private static ByteBuf createPayload(SplittableRandom random) {
    ByteBuf payload = Unpooled.buffer();
    for (int count = random.nextInt(80); count > 0; count--) {
      payload.writeByte(random.nextInt(8) == 0 ? random.nextInt(-16, 128) : random.nextInt(14));
    }
    return payload;
  }
}
