const { deepStrictEqual: same, rejects } = require("node:assert");
const Redis = require("ioredis");
const Redlock = require("redlock");

async function main(port) {
  const clients = [new Redis(port), new Redis(port)];
  const [ours, theirs] = clients.map((client) => new Redlock([client], { retryCount: 0 }));
  const seats = ["seat1", "seat2"];

  const lock = await ours.acquire(seats, 500_000);
  await rejects(theirs.acquire(seats, 500_000));
  await (await lock.extend(900_000)).unlock();
  await (await theirs.acquire(seats, 500_000)).unlock();

  const race = Array.from({ length: 100 }, (_, index) => [ours, theirs][index % 2].acquire("seat", 500_000));
  same((await Promise.allSettled(race)).filter((it) => it.status === "fulfilled").length, 1);
  await Promise.all(clients.map((client) => client.quit()));
  console.log("done");
}

main(Number(process.argv[2]));
