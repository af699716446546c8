package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Packets that no driver would send, and packets at the size limits. */
@Timeout(120)
class PacketTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final int ERROR_HEADER = 0xFF;
  private static final int LATIN1_COLLATION = 47;
  private static final int C_LOCALE_COLLATION = 8;
  private static final int GBK_COLLATION = 28;
  private static final byte[] QUIT = {0x01};

  /** PROTOCOL_41 and SECURE_CONNECTION, for root without a password. */
  private static final byte[] LOGIN =
      Bytes.concat(HEX.parseHex("00820000"), new byte[28], "root\0\0".getBytes(UTF_8));

  /** One valid packet of every command; those for prepared statements refer to the first. */
  private static final ImmutableList<byte[]> COMMANDS =
      ImmutableList.of(
          "\026SELECT ?, ?, ?, ?, ?".getBytes(UTF_8),
          HEX.parseHex(
              "17010000000001000000"
                  + "0001"
                  + "08000c00f6000500fd00"
                  + "0700000000000000"
                  + "0be807021d173b3b7b000000"
                  + "03312e35"
                  + "000000000000f83f"
                  + "03445542"),
          HEX.parseHex("18010000000400445542"),
          HEX.parseHex("1a01000000"),
          HEX.parseHex("1b0000"),
          HEX.parseHex("0e"),
          HEX.parseHex("09"),
          "\002information_schema".getBytes(UTF_8),
          "\003SELECT 'text'; SET @a = 1".getBytes(UTF_8),
          "\004engines\0".getBytes(UTF_8),
          HEX.parseHex("1901000000"),
          HEX.parseHex("1f"),
          "\021root\0\0\0".getBytes(UTF_8));

  @Test
  void answersPipelinedCommandsWithoutAnError() throws IOException {
    List<byte[]> packets = new ArrayList<>(COMMANDS);
    packets.addFirst(LOGIN);

    assertThat(exchangePackets(packets))
        .hasSizeGreaterThan(packets.size())
        .noneMatch(PacketTest::isError);
  }

  /** An unexpected exception reaches the client with its class name. */
  @Test
  void mutatedPacketsCauseNoInternalErrorOrHang() throws IOException {
    int errorCount = 0;
    for (int seed = 0; seed < Integer.getInteger("fuzz.seeds", 200); seed++) {
      Random random = new Random(seed);
      List<byte[]> packets = new ArrayList<>();
      COMMANDS.forEach(
          command ->
              packets.add(random.nextInt(3) == 0 ? mutateBytes(command, 1, random) : command));
      // The user name stays intact: failed logins would throttle the other tests' address.
      packets.addFirst(
          random.nextInt(10) == 0 ? Arrays.copyOf(LOGIN, random.nextInt(LOGIN.length)) : LOGIN);
      packets.removeLast();

      List<String> errors =
          exchangePackets(packets).stream()
              .filter(PacketTest::isError)
              .map(packet -> new String(packet, UTF_8))
              .toList();

      assertThat(errors)
          .as("seed=%d", seed)
          .noneMatch(message -> message.contains("Exception") || message.contains("java."));
      errorCount += errors.size();
    }
    assertThat(errorCount).isPositive();
  }

  /** Connector/J 5.1.49 and 8.0.26 take the packet after the columns for the cursor's status. */
  @Test
  void sendsNoRowDirectlyAfterColumnsOfCursor() throws IOException {
    byte[] login = createLogin(LATIN1_COLLATION);
    login[3] |= 1; // CLIENT_DEPRECATE_EOF
    byte[] executeWithCursor = HEX.parseHex("17010000000101000000");

    List<byte[]> responses =
        exchangePackets(List.of(login, "\026SELECT 7".getBytes(UTF_8), executeWithCursor));

    // The status has SERVER_STATUS_CURSOR_EXISTS.
    assertThat(HEX.formatHex(responses.getLast())).isEqualTo("fe000042000000");
    assertThat(responses.get(responses.size() - 2)).asString(UTF_8).startsWith("\003def");
  }

  @Test
  void refusesACommandBeforeLogin() throws IOException {
    assertThat(exchangePackets(List.of("\003SHOW DATABASES".getBytes(UTF_8))))
        .singleElement()
        .matches(PacketTest::isError);
  }

  @Test
  void refusesAnOversizedPacketBeforeAndAfterLogin() throws IOException {
    assertThat(exchangePackets(List.of(new byte[(16 << 10) + 1])).getLast())
        .asString(UTF_8)
        .contains("limit of 16384 bytes");
    assertThat(exchangePackets(List.of(LOGIN, new byte[0xFFFFFF], new byte[1])).getLast())
        .asString(UTF_8)
        .contains("limit of 16777214 bytes");
  }

  @Test
  void splitsARowThatExceedsOnePacket() throws SQLException {
    try (Connection connection = TestDatabase.create().openConnection("mariadb", "")) {
      List<String> rows =
          executeSql(
              connection,
              "SELECT "
                  + "text, ".repeat(17)
                  + "'end' FROM (SELECT repeat('x', 1000000) AS text) t");

      assertThat(rows.getFirst().length()).isEqualTo(17 * 1_000_001 + 3);
    }
  }

  @Test
  void convertsTextInTheCharacterSetOfTheHandshakeEvenAfterAReset() throws IOException {
    // The euro sign is 0x80 in latin1, and three bytes in UTF-8.
    String query = "\003SELECT concat('\200', length('\200'), @@character_set_results)";

    assertThat(exchangeInLatin1(query, "\037", query))
        .filteredOn("\010\2003latin1"::equals)
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\003SET NAMES utf8mb4", "\003/*!40101 SET NAMES utf8 */", "\021root\0\0\0\055\0"})
  void changesTheCharacterSet(String command) throws IOException {
    assertThat(exchangeInLatin1(command, "\003SELECT length('\303\251')")).contains("\0012");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\003SET NAMES utf8mb4; SELECT '\303\251'", "\003SELECT _utf8'\303\251'"})
  void refusesTwoCharacterSetsInOneCommand(String command) throws IOException {
    assertThat(exchangeInLatin1(command).getLast()).contains("character_set_client=latin1");
  }

  @Test
  void acceptsOnlyAsciiFromAClientWithoutALocaleUntilSetNames() throws IOException {
    byte[] query = "\003SELECT length('é')".getBytes(UTF_8);

    List<byte[]> responses =
        exchangePackets(
            List.of(
                createLogin(C_LOCALE_COLLATION),
                query,
                "\003SET NAMES utf8mb4".getBytes(UTF_8),
                query));

    assertThat(responses.get(1)).asString(UTF_8).contains("not valid ascii");
    assertThat(responses).contains("\0012".getBytes(UTF_8));
  }

  @Test
  void refusesAHandshakeWithAnUnsupportedCharacterSet() throws IOException {
    assertThat(exchangePackets(List.of(createLogin(GBK_COLLATION))).getLast())
        .asString(UTF_8)
        .contains("collationId=28");
  }

  @Test
  void keepsMultipleStatementsDisabledAfterAReset() throws IOException {
    byte[] login = createLogin(LATIN1_COLLATION);
    List<byte[]> packets =
        List.of(
            login,
            HEX.parseHex("1b0100"),
            HEX.parseHex("1f"),
            "\003SELECT 1; SELECT 2".getBytes(UTF_8));

    assertThat(exchangePackets(packets).getLast())
        .asString(UTF_8)
        .contains("has not enabled multiple statements");
  }

  @Test
  void endsARowOfExactlyOnePacketWithAnEmptyPacket() throws IOException {
    // Each of the 17 values has a length prefix of 4 bytes.
    String query =
        "\003SELECT %s repeat('x', %d) FROM (SELECT repeat('x', 1000000) AS text) t"
            .formatted("text, ".repeat(16), 0xFFFFFF - 16_000_000 - 17 * 4);

    assertThat(exchangePackets(List.of(LOGIN, query.getBytes(UTF_8))))
        .map(packet -> packet.length)
        .containsSequence(0xFFFFFF, 0);
  }

  private static byte[] createLogin(int collationId) {
    byte[] login = LOGIN.clone();
    login[2] = 1; // CLIENT_MULTI_STATEMENTS
    login[8] = (byte) collationId;
    return login;
  }

  /** Each character of the commands and of the responses stands for one byte. */
  private static List<String> exchangeInLatin1(String... commands) throws IOException {
    List<byte[]> packets = new ArrayList<>(List.of(createLogin(LATIN1_COLLATION)));
    Arrays.stream(commands).forEach(command -> packets.add(command.getBytes(ISO_8859_1)));
    return exchangePackets(packets).stream().map(packet -> new String(packet, ISO_8859_1)).toList();
  }

  private static byte[] mutateBytes(byte[] original, int keptLength, Random random) {
    byte[] bytes =
        Arrays.copyOf(
            original,
            random.nextBoolean()
                ? original.length
                : keptLength + random.nextInt(original.length + 4));
    for (int count = random.nextInt(4); count > 0 && bytes.length > keptLength; count--) {
      bytes[random.nextInt(keptLength, bytes.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(256) : random.nextInt(-5, 14));
    }
    return bytes;
  }

  private static boolean isError(byte[] packet) {
    return packet.length > 0 && Byte.toUnsignedInt(packet[0]) == ERROR_HEADER;
  }

  /** Sends the packets and COM_QUIT in one write, and returns all that follows the greeting. */
  private static List<byte[]> exchangePackets(List<byte[]> packets) throws IOException {
    ByteBuf request = Unpooled.buffer();
    for (byte[] packet : Iterables.concat(packets, List.of(QUIT))) {
      request.writeIntLE(packet.length).writeBytes(packet);
    }
    HostAndPort address = TestDatabase.getAddress(2);
    List<byte[]> responses = new ArrayList<>();
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout(60_000);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      readPacket(input);
      request.readBytes(socket.getOutputStream(), request.readableBytes());
      while (true) {
        responses.add(readPacket(input));
      }
    } catch (EOFException | SocketException e) {
      return responses;
    }
  }

  @CanIgnoreReturnValue
  private static byte[] readPacket(DataInputStream input) throws IOException {
    return input.readNBytes(Integer.reverseBytes(input.readInt()) & 0xFFFFFF);
  }
}
