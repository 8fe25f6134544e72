// The limits here are only so that a broken program fails and does not hang. No test depends on speed.

export default {
  timeout: 900_000,
  expect: { timeout: Number(process.env.HARROW_PATIENCE_MS ?? 300_000) },
  fullyParallel: true,
  workers: "25%",
  reporter: "list",
  outputDir: "../../target/browser-tests",
  use: {
    actionTimeout: Number(process.env.HARROW_PATIENCE_MS ?? 300_000),
    viewport: { width: 375, height: 700 },
    // As on a phone, where a dense code has several pixels to a square.
    deviceScaleFactor: 2,
    screenshot: "only-on-failure",
    launchOptions: { executablePath: process.env.HARROW_CHROMIUM ?? "/usr/bin/chromium" },
  },
};
