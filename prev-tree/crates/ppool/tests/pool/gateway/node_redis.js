const { deepStrictEqual: same, rejects } = require("node:assert");
const { createClient, WatchError } = require("redis");

async function main(url) {
  const [client, other] = [await createClient({ url }).connect(), await createClient({ url }).connect()];
  same(await client.set("seat", "mine", { EX: 500, NX: true }), "OK");
  same(await client.set("seat", "theirs", { NX: true }), null);
  same(await client.mGet(["seat", "nobody"]), ["mine", null]);
  same(await client.keys("s*"), ["seat"]);
  same(await Promise.all([client.incr("n"), client.get("n"), client.del("n")]), [1, "1", 1]);
  await rejects(client.incr("seat"), /ERR value is not an integer/);

  await client.watch("{ann}balance");
  await other.set("{ann}balance", "10");
  await rejects(client.multi().set("{ann}balance", "0").exec(), WatchError);
  same(await client.multi().decrBy("{ann}balance", 3).incrBy("{ann}spent", 3).exec(), [7, 3]);
  await Promise.all([client.close(), other.close()]);
  console.log("done");
}

main(`redis://127.0.0.1:${process.argv[2]}`);
