const { deepStrictEqual: same } = require("node:assert");
const { setTimeout: sleep } = require("node:timers/promises");
const { FlowProducer, Queue, Worker } = require("bullmq");

const JOBS = 6;

function fail(error) {
  console.error(error);
  process.exit(1);
}

async function drain(name, connection) {
  const queue = new Queue(name, { connection }).on("error", fail);
  for (let number = 0; number < JOBS; number++) {
    await queue.add("double", { number }, { attempts: 2, delay: number === 1 ? 50 : 0, priority: number % 3 });
  }
  const flows = new FlowProducer({ connection }).on("error", fail);
  const children = [20, 1].map((number) => ({ name: "double", queueName: name, data: { number } }));
  const { job: sum } = await flows.add({ name: "sum", queueName: name, children });

  const done = [];
  async function work(job) {
    if (job.data.number === 4 && job.attemptsMade === 0) throw new Error("declined");
    done.push(job.id);
    if (job.name === "double") return job.data.number * 2;
    return Object.values(await job.getChildrenValues()).reduce((one, other) => one + other);
  }
  // No lock lapses, however slow the machine is.
  const options = { connection, concurrency: 2, lockDuration: 600_000, stalledInterval: 600_000 };
  new Worker(name, work, options).on("error", fail);
  while ((await queue.getCompletedCount()) < JOBS + 3) await sleep(100);
  same([done.length, new Set(done).size], [JOBS + 3, JOBS + 3]);
  same((await queue.getJob(sum.id)).returnvalue, 42);
}

// One script deletes all the jobs, and names about six keys for each.
async function obliterate(connection) {
  const queue = new Queue("doomed", { connection }).on("error", fail);
  await queue.addBulk(Array.from({ length: 1000 }, () => ({ name: "ticket", data: {} })));
  await queue.obliterate();
  same([await queue.count(), await queue.getJob("1")], [0, undefined]);
}

async function main(port) {
  const connection = { host: "127.0.0.1", port };
  await drain("plain", connection);
  // This tag overflows while its jobs are added.
  const Redis = require("ioredis");
  await new Redis(port).mset(Array.from({ length: 250 }, (_, index) => [`{tagged}${index}`, ""]).flat());
  await drain("{tagged}", connection);
  await obliterate(connection);
  console.log("done");
  process.exit(0);
}

main(Number(process.argv[2])).catch(fail);
