const { deepStrictEqual: same, rejects } = require("node:assert");
const Redis = require("ioredis");

async function main(port) {
  const [client, other] = [new Redis(port), new Redis(port)];
  same(await client.set("seat", "mine", "EX", 500, "NX"), "OK");
  same(await client.set("seat", "theirs", "NX"), null);
  same(await client.mget("seat", "nobody"), ["mine", null]);
  same(await client.keys("s*"), ["seat"]);
  same(await client.pipeline().incr("n").get("n").del("n").exec(), [[null, 1], [null, "1"], [null, 1]]);
  await rejects(client.incr("seat"), /ERR value is not an integer/);

  await client.watch("{ann}balance");
  await other.set("{ann}balance", 10);
  same(await client.multi().set("{ann}balance", 0).exec(), null);
  same(await client.multi().decrby("{ann}balance", 3).incrby("{ann}spent", 3).exec(), [[null, 7], [null, 3]]);
  await Promise.all([client.quit(), other.quit()]);
  console.log("done");
}

main(Number(process.argv[2]));
