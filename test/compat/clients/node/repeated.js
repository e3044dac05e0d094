// Creates a key if it is missing, through a relay that loses the answer with its connection.
// Prints what the caller was told, and whether the key is there.
const net = require('net');
const { Etcd3 } = require('etcd3');

const address = process.argv[2];
const [host, port] = address.split(':');
const direct = new Etcd3({ hosts: address });

let deaf = false;
const connections = [];
const relay = net.createServer(client => {
  const server = net.connect(port, host);
  connections.push(client, server);
  client.pipe(server);
  server.on('data', data => deaf || client.write(data));
  for (const end of [client, server]) end.on('error', () => {});
});

relay.listen(0, '127.0.0.1', async () => {
  const relayed = new Etcd3({ hosts: `127.0.0.1:${relay.address().port}` });
  await relayed.get('key');
  deaf = true;
  const create = relayed.if('key', 'Create', '==', 0).then(relayed.put('key').value('mine')).commit();
  while ((await direct.get('key')) === null);
  for (const end of connections.splice(0)) end.destroy();
  deaf = false;
  console.log(`succeeded: ${(await create).succeeded}, value: ${await direct.get('key')}`);
  process.exit(0);
});
