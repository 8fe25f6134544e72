// Handsets' Wi-Fi networks and the phones on them, made of Linux network namespaces. The handsets share one
// namespace, with a bridge for each access point. Each phone is a Chromium in a namespace of its own, which
// reaches nothing but the access point that it has joined. None of it touches this machine's own network.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { chromium } from "@playwright/test";
import jsQR from "jsqr";
import { PNG } from "pngjs";
import config from "./playwright.config.js";
import { press } from "./valley.js";

/** Where every handset is, on its own Wi-Fi. */
export const HANDSET = "https://192.168.72.1";

/** A namespace lasts as long as the process that holds it, and that ends with this one. */
async function namespace(unshare) {
  const [program, ...words] = [...unshare, "sh", "-c", "echo ready; exec cat"];
  const holder = spawn(program, words, { stdio: ["pipe", "pipe", "inherit"] });
  const [first] = await Promise.race([once(holder.stdout, "data"), once(holder, "exit")]);
  if (!Buffer.isBuffer(first)) throw new Error("cannot make a network namespace: allow user namespaces, or run as root");
  const enter = ["nsenter", "--target", String(holder.pid), "--user", "--net", "--preserve-credentials"];
  const run = async (command, env = {}) =>
    (await promisify(execFile)(enter[0], [...enter.slice(1), ...command.map(String)], { env: { ...process.env, ...env } })).stdout;
  const shell = (script) => run(["sh", "-ec", `PATH=$PATH:/sbin; ${script}`]);
  await shell("ip link set lo up");
  return { pid: holder.pid, enter, run, shell, close: () => holder.stdin.end() };
}

/** Start `harrow air`, relays and handsets in it with `spawn`, and run other commands with `run`. */
export async function privateNetwork() {
  const home = await namespace(["unshare", "--user", "--map-root-user", "--net"]);
  await home.shell("for all in all default; do echo 0 > /proc/sys/net/ipv4/conf/$all/rp_filter; done");
  const [scratch, closers] = [mkdtempSync(join(tmpdir(), "harrow-phones")), []];
  const radios = new Map();
  let count = 0;

  async function bridge(name, subnet) {
    await home.shell(`ip link add ${name} type bridge; ip address add ${subnet}.1/24 dev ${name}; ip link set ${name} up`);
    return { name, subnet };
  }

  return {
    run: home.run,
    spawn: (command, options) => spawn(home.enter[0], [...home.enter.slice(1), ...command], options),

    /** Gives the handset in `folder` an access point, from its next start. */
    async accessPoint(folder) {
      const point = await bridge(`wlan${++count}`, "192.168.72");
      appendFileSync(join(folder, "settings.toml"), `\n[handset.wifi]\ninterface = "${point.name}"\n`);
      return point;
    },

    /** Some other network that the handsets' machine is on. */
    cable: () => bridge("eth0", "192.0.2"),

    /** Gives a browser context on a phone that has joined this access point. A `wary` one has accepted no certificate. */
    async phone({ name, subnet }, { wary = false } = {}) {
      const [number, phone] = [++count, await namespace([...home.enter, "unshare", "--net"])];
      await home.shell(`ip link add phone${number} type veth peer name wifi netns ${phone.pid}; ip link set phone${number} master ${name} up`);
      // An IPv6 address would come a second later, and Chromium drops its requests whenever an address changes.
      await phone.shell("ip link set wifi addrgenmode none");
      await phone.shell(`ip address add ${subnet}.${100 + number}/24 dev wifi; ip link set wifi up; ip route add 192.168.72.1 via ${subnet}.1`);
      const executablePath = join(scratch, `chromium${number}`);
      writeFileSync(executablePath, `#!/bin/sh\nexec ${phone.enter.join(" ")} "${config.use.launchOptions.executablePath}" "$@"\n`, { mode: 0o755 });
      const browser = await chromium.launch({ executablePath });
      closers.push(() => browser.close().then(phone.close));
      const context = await browser.newContext({ ignoreHTTPSErrors: !wary, viewport: config.use.viewport, deviceScaleFactor: config.use.deviceScaleFactor });
      radios.set(context, { number, phone });
      return context;
    },

    /** Moves a phone to another handset's access point. */
    async join(context, { name }) {
      const { number, phone } = radios.get(context);
      await home.shell(`ip link set phone${number} master ${name}`);
      await phone.shell("ip neighbour flush dev wifi");
    },

    async close() {
      await Promise.all(closers.map((close) => close()));
      home.close();
      rmSync(scratch, { recursive: true });
    },
  };
}

/** What a camera reads in the picture of a code. */
export async function readCode(picture) {
  const { data, width, height } = PNG.sync.read(await picture.screenshot());
  return jsQR(data, width, height).data;
}

/** A camera opens a link in a new tab. */
export async function visit(phone, link) {
  const page = await phone.newPage();
  await page.goto(link);
  return page;
}

/** Follows a pairing link, as in `pair.link` of `harrow pair --json`, and gives the page. */
export async function pair(phone, link, name) {
  const page = await visit(phone, link);
  await page.getByLabel("Name of this phone").fill(name);
  await press(page, "Pair");
  return page;
}
