const { deepStrictEqual: same, ok } = require("node:assert");
const Redis = require("ioredis");
const { createClient } = require("redis");
const { RateLimiterRedis } = require("rate-limiter-flexible");

async function main(port) {
  const clients = [new Redis(port), await createClient({ socket: { port } }).connect()];
  const limiters = clients.map(
    (storeClient, index) =>
      new RateLimiterRedis({ storeClient, useRedisPackage: index === 1, points: 50, duration: 5000 }),
  );
  const tries = await Promise.allSettled(Array.from({ length: 200 }, (_, index) => limiters[index % 2].consume("ann")));
  same(tries.filter((it) => it.status === "fulfilled").length, 50);
  ok(tries.every((it) => !(it.reason instanceof Error)));

  const state = await limiters[0].get("ann");
  same(state.consumedPoints, 200);
  ok(state.msBeforeNext > 0);
  await limiters[1].block("bob", 5000);
  same((await limiters[0].get("bob")).remainingPoints, 0);
  same(await limiters[0].delete("ann"), true);
  await Promise.all(clients.map((client) => client.quit()));
  console.log("done");
}

main(Number(process.argv[2]));
