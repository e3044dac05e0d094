// A user watches a, b and c, and loses the right to a. The argument names an empty cluster.
const assert = require('node:assert/strict');
const { once } = require('node:events');
const { Etcd3 } = require('etcd3');

const as = (name) => new Etcd3({ hosts: process.argv[2], auth: name && { username: name, password: name } });
const reading = (key) => ({ permission: 'Read', key });

async function main() {
  const admin = as();
  for (const name of ['root', 'user']) {
    const role = await admin.role(name).create();
    await role.grant(['a', 'b', 'c'].map(reading));
    await (await admin.user(name).create(name)).addRole(role);
  }
  await admin.auth.authEnable();
  const [root, user] = [as('root'), as('user')];
  const [a, b, c] = await Promise.all(['a', 'b', 'c'].map((key) => user.watch().key(key).create()));
  const outcomes = Promise.all([once(a, 'error'), once(b, 'put'), once(c, 'put')]);
  await root.role('user').revoke(reading('a'));
  for (const key of ['a', 'b', 'c']) await root.put(key).value('after');
  const [[refusal]] = await outcomes;
  assert.match(refusal.message, /permission denied/);
  await user.watch().key('b').create();
  process.exit(0);
}

// Node would leave with success once nothing is left to wait for.
process.exitCode = 1;
main();
