// What users of npm's etcd3 do with it. ENDPOINTS names an empty cluster.
const assert = require('node:assert/strict');
const { once } = require('node:events');
const { test } = require('node:test');
const { Etcd3, EtcdLockFailedError } = require('etcd3');

function connect(t) {
  const client = new Etcd3({ hosts: process.env.ENDPOINTS.split(',') });
  t.after(() => client.close());
  return client;
}

test('keys are written, compared, listed and deleted', async (t) => {
  const tasks = connect(t).namespace('tasks/');
  await tasks.put('a').value('1');
  const swap = () => tasks.if('a', 'Value', '==', '1').then(tasks.put('a').value('2')).commit();
  assert.equal((await swap()).succeeded, true);
  assert.equal((await swap()).succeeded, false);
  await tasks.put('b').value('3');
  assert.deepEqual(await tasks.getAll().strings(), { a: '2', b: '3' });
  assert.equal((await tasks.delete().all()).deleted, '2');
});

test('a watch sees puts and deletes with what they replaced', async (t) => {
  const client = connect(t);
  await client.put('watched/a').value('old');
  const watcher = await client.watch().prefix('watched/').withPreviousKV().create();
  const [[put, replaced]] = await Promise.all([once(watcher, 'put'), client.put('watched/a').value('new').exec()]);
  assert.deepEqual([`${put.value}`, `${replaced.value}`], ['new', 'old']);
  const [[deleted]] = await Promise.all([once(watcher, 'delete'), client.delete().key('watched/a').exec()]);
  assert.equal(`${deleted.key}`, 'watched/a');
  await watcher.cancel();
});

test('a lease is renewed, and takes its key when it is revoked', async (t) => {
  const client = connect(t);
  const lease = client.lease(60, { autoKeepAlive: false });
  await lease.put('leased').value('x');
  assert.equal((await lease.keepaliveOnce()).TTL, '60');
  await lease.revoke();
  assert.equal(await client.get('leased'), null);
});

test('a lock has one holder', async (t) => {
  const client = connect(t);
  const lock = await client.lock('lock').acquire();
  await assert.rejects(client.lock('lock').acquire(), EtcdLockFailedError);
  await lock.release();
  assert.equal(await client.lock('lock').do(() => 'held'), 'held');
});

test('concurrent transactions lose no update', async (t) => {
  const client = connect(t);
  const increment = () => client.stm({ retries: 100 }).transact(async (tx) => {
    await tx.put('counter').value((await tx.get('counter').number()) + 1);
  });
  await Promise.all(Array.from({ length: 10 }, increment));
  assert.equal(await client.get('counter').number(), 10);
});

test('an election passes on when its winner resigns', async (t) => {
  const election = connect(t).election('election');
  const first = election.campaign('first');
  await once(first, 'elected');
  const second = election.campaign('second');
  assert.equal(await election.leader(), 'first');
  await Promise.all([once(second, 'elected'), first.resign()]);
  assert.equal(await election.leader(), 'second');
  await second.resign();
});
