// Usage: node mysql2_client.mjs mysql://USER@HOST:PORT/DATABASE
import assert from "node:assert/strict";
import mysql from "mysql2/promise";

const connection = await mysql.createConnection({
  uri: process.argv[2],
  dateStrings: true,
  multipleStatements: true,
});
await connection.query(
  "CREATE TABLE parcels (id BIGINT, hub STRING, weight DECIMAL(6,2), at DATETIME(3)) UNIQUE KEY(id)",
);

const expected = { id: 12345678, hub: "Łódź 🚚", weight: "2.50", at: "2024-01-02 03:04:05.678" };
const [insertion] = await connection.execute(
  "INSERT INTO parcels VALUES (?, ?, ?, ?)",
  Object.values(expected),
);
assert.equal(insertion.affectedRows, 1);
assert.match(insertion.info, /'status':'VISIBLE'/);

for (const method of ["query", "execute"]) {
  const [rows] = await connection[method]("SELECT * FROM parcels WHERE id = ?", [expected.id]);
  assert.deepEqual(rows, [expected]);
}

const [results] = await connection.query("SELECT 1 AS a; SELECT 'x' AS b");
assert.deepEqual(results, [[{ a: 1 }], [{ b: "x" }]]);
await assert.rejects(connection.query("SELECT * FROM missing"), { code: "ER_NO_SUCH_TABLE" });

await connection.query("SET @hub = 'DUB'");
await connection.changeUser({ user: "root" });
const [variables] = await connection.query("SELECT @hub AS hub");
assert.deepEqual(variables, [{ hub: null }]);

await connection.end();
console.log("passed");
