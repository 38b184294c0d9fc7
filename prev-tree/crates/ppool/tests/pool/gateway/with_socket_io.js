const { deepStrictEqual: same } = require("node:assert");
const { createAdapter } = require("@socket.io/redis-adapter");
const Redis = require("ioredis");
const { Server } = require("socket.io");

async function main(port) {
  const clients = [0, 1, 2, 3].map(() => new Redis(port));
  const [sender, receiver] = [0, 2].map((at) => new Server({ adapter: createAdapter(clients[at], clients[at + 1]) }));
  // A connection answers in order, so its subscriptions stand once this has come back.
  await Promise.all(clients.map((client) => client.ping()));

  const seats = Array.from({ length: 50 }, (_, seat) => seat);
  const sold = [];
  await new Promise((done) => {
    receiver.on("sold", (seat) => sold.push(seat) === seats.length && done());
    seats.forEach((seat) => sender.serverSideEmit("sold", seat));
  });
  same(sold, seats);
  same(await sender.of("/").adapter.serverCount(), 2);
  await Promise.all(clients.map((client) => client.quit()));
  console.log("done");
}

main(Number(process.argv[2]));
