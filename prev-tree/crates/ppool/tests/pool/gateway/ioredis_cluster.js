// ioredis's cluster client, on its default settings, counts on many keys while a gateway dies.
const assert = require("assert");
const Redis = require("ioredis");

// The client gives up if the others have not yet missed the dead gateway.
async function untilAnswered(call) {
  for (let attempt = 0; attempt < 60; attempt++) {
    try {
      return await call();
    } catch (error) {
      assert.match(error.message, /Too many Cluster redirections|Connection is closed/);
    }
  }
  assert.fail("a key is not served again");
}

async function main() {
  const client = new Redis.Cluster([{ host: "127.0.0.1", port: Number(process.argv[2]) }]);
  client.on("error", () => {});
  await client.set("{cart}a", "1");
  assert.strictEqual(client.nodes("master").length, 3);
  assert.deepStrictEqual(await client.multi().incr("{cart}a").incr("{cart}b").exec(), [[null, 2], [null, 1]]);

  const counts = new Map(Array.from({ length: 50 }, (_, number) => [`counter:${number}`, 0]));
  let repeated = 0;
  while (!(await untilAnswered(() => client.exists("stop")))) {
    for (const [key, before] of counts) {
      const count = await untilAnswered(() => client.incr(key));
      assert(count > before, `an increment of ${key} was lost`);
      repeated += count - before - 1;
      counts.set(key, count);
    }
    await untilAnswered(() => client.incr("rounds"));
  }

  // Only the call that was in flight at the death may have been applied, and then sent again.
  assert(repeated <= 1, `${repeated} increments were repeated`);
  client.disconnect();
  console.log("done");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
